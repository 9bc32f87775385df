"""The timeout of a cancellation in the Python SDK."""

from types import SimpleNamespace

import pytest

from devnet import Devnet
from nilvara import Account, Client, RequestError, Transfer, Wallet

TIMEOUT = 5.0
# As in the Rust SDK.
TIMEOUT_MARGIN = 1.5


@pytest.mark.xfail(raises=AssertionError, reason="the last request to each silent node gets at least 5 s")
def test_cancellation_ends_at_the_timeout_beside_silent_nodes(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    """The clock is simulated: each request takes its whole timeout."""
    key, request_timeouts = devnet.keys[0], list[float]()
    target_id = Wallet(devnet.client, key).send_transfer(Transfer(devnet.keys[1].address, "USD", 1)).id
    account = Account(Client(devnet.urls[:2], devnet.client.genesis), key.address)

    def simulate_silence(*_: object, timeout: float) -> None:
        request_timeouts.append(timeout)
        raise RequestError("no response")

    for node in account._pool.nodes:
        monkeypatch.setattr(node, "fetch_json", simulate_silence)
    for module in ("_nodes", "account"):
        monkeypatch.setattr(f"nilvara.{module}.time", SimpleNamespace(monotonic=lambda: sum(request_timeouts)))
    with pytest.raises(RequestError):
        account.cancel_transaction(target_id, key, timeout=TIMEOUT)
    assert sum(request_timeouts) <= TIMEOUT + TIMEOUT_MARGIN

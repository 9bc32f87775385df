"""The status of a transaction whose sequence number another one has used."""

from contextlib import ExitStack, suppress
from pathlib import Path

import urllib3
from processes import start_process, stop_process

from devnet import create_address, run_devnet, wait_until
from nilvara.transaction import Transfer, sign_transaction


def get_status(url: str, transaction_id: str) -> str | None:
    with suppress(urllib3.exceptions.HTTPError):
        return urllib3.request("GET", f"{url}/v1/transactions/{transaction_id}", retries=False).json().get("status")
    return None


def test_loser_of_a_conflict_stays_rejected_after_a_restart(tmp_path: Path) -> None:
    with run_devnet(tmp_path) as devnet, ExitStack() as stack:
        genesis, url, node = devnet.client.genesis, devnet.urls[0], devnet.nodes[0]
        operations = [Transfer(create_address(), "USD", "1").to_operation(genesis) for _ in range(2)]
        winner, loser = (sign_transaction(genesis, devnet.keys[0], 0, 0, 1_000_000, [item]) for item in operations)

        def submit_and_get_status(transaction_id: str, encoding: bytes) -> str | None:
            with suppress(urllib3.exceptions.HTTPError):
                urllib3.request("POST", f"{url}/v1/transactions", json={"transaction": encoding.hex()})
            return get_status(url, transaction_id)

        wait_until(lambda: submit_and_get_status(winner.id, winner.encoding) == "final")
        wait_until(lambda: submit_and_get_status(loser.id, loser.encoding) == "rejected", 30)
        stop_process(node["pid"])
        start_process(stack, node["command"])
        wait_until(lambda: get_status(url, winner.id) == "final")
        assert get_status(url, loser.id) == "rejected"

"""The number of history requests in the cancellation of a batch."""

from collections import Counter
from pathlib import Path
from typing import Any

import pytest

from devnet import Devnet, run_command
from nilvara import Account, Client, Transfer, Wallet


def test_batch_size_does_not_multiply_downloads_of_later_transactions(
    devnet: Devnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    client, key, recipient = Client(devnet.urls[0]), devnet.keys[1], devnet.keys[0].address
    wallet = Wallet(client, key, 153)
    transfers = [Transfer(recipient, "USD", 2**56 + index, f"BATCH-{index}") for index in range(50)]
    [outcome] = wallet.settle_transactions(wallet.sign_transfers(transfers, len(transfers)))
    rows = "".join(f"{recipient},USD,{index % 99 + 1},ROW-{index}\n" for index in range(5000))
    (tmp_path / "rows.csv").write_text(f"recipient,asset,amount,reference\n{rows}")
    run_command("pay", tmp_path / "rows.csv", "--key", devnet.key_files[1], "--node", devnet.urls[0])
    request_counts: Counter[str] = Counter()
    fetch_from_any = client.pool.fetch_from_any

    def count_request(path: str, *arguments: Any, **options: Any) -> Any:
        response = fetch_from_any(path, *arguments, **options)
        if path.endswith("/history"):
            request_counts.update(event["id"] for event in response["events"])
        return response

    monkeypatch.setattr(client.pool, "fetch_from_any", count_request)
    assert Account(client, key.address).cancel_transaction(outcome.id, key).is_cancelled
    assert set(request_counts.values()) == {1}

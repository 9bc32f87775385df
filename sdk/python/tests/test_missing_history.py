"""Repeated payments whose earlier attempt is outside the history that the nodes serve."""

from pathlib import Path
from typing import Any

import pytest

from devnet import Devnet, create_address
from nilvara import Client, Genesis, RequestError, Transfer, UnresolvedError, Wallet
from nilvara._attempt import PaymentTerms
from nilvara._journal import PaymentJournal
from nilvara.transaction import sign_transaction


def test_keyed_payment_sends_nothing_while_from_height_is_above_the_next_height(devnet: Devnet) -> None:
    wallet = Wallet(devnet.client, devnet.keys[1], from_height=1 << 40)
    with pytest.raises(UnresolvedError, match="from_height is 1099511627776, expected at most") as failure:
        wallet.send_transfer(Transfer(create_address(), "USD", 1), idempotency_key="future-height")
    assert failure.value.transactions == []


@pytest.mark.parametrize("file_kind", ["entry", "entry_without_amount", "returned_record"])
def test_file_of_the_predecessor_blocks_only_identical_payments(devnet: Devnet, tmp_path: Path, file_kind: str) -> None:
    client, key, transfer = Client(devnet.urls[0]), devnet.keys[1], Transfer(create_address(), "USD", 1)
    predecessor = Genesis(client.genesis.document | {"name": "predecessor"})
    journal, terms = PaymentJournal(tmp_path, predecessor), PaymentTerms.from_transfer(transfer, predecessor)
    with journal.claim_entry(key.account_key, terms, "", is_retry=False) as entry:
        operations = [transfer.to_operation(predecessor)]
        journal.save_transaction(entry, sign_transaction(predecessor, key, 0, 0, 100, operations, 7))
    names = {
        "entry": entry.path.name,
        "entry_without_amount": entry.path.name.replace("tUSD_1_-m100-", ""),
        "returned_record": f"returned-{entry.path.stem}",
    }
    path = entry.path.rename(entry.path.with_name(names[file_kind]))
    client.genesis.is_successor = True
    wallet = Wallet(client, key, 470, from_height=1)
    with pytest.raises(UnresolvedError, match=path.name):
        wallet.send_transfer(transfer, is_retry=True)

    def find_entry(other: Transfer, is_retry: bool) -> Path | None:
        other_terms = PaymentTerms.from_transfer(other, client.genesis)
        return wallet._journal.find_foreign_entry(key.account_key, other_terms, "", is_retry)

    assert find_entry(transfer, is_retry=False) == (None if file_kind == "returned_record" else path)
    for other in (transfer._replace(amount=2), transfer._replace(asset="EUR")):
        assert find_entry(other, is_retry=True) is None


def test_entry_whose_block_is_pruned_stays_until_a_node_has_that_block(
    devnet: Devnet, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    def open_wallet(node_count: int) -> Wallet:
        """The first node answers as if it had pruned every block."""
        client = Client(devnet.urls[:node_count])
        fetch_json = client.pool.nodes[0].fetch_json

        def fetch_pruned_json(path: str, *arguments: Any, **options: Any) -> Any:
            if path.endswith("/lanes/471"):
                raise RequestError("the block is pruned", "history_unavailable", False)
            answer = fetch_json(path, *arguments, **options)
            view = {"status": "unknown", "reason": "history_unavailable", "position": None, "meets_max_risk": False}
            return answer | {"results": [view | {"id": result["id"]} for result in answer.get("results", [])]}

        monkeypatch.setattr(client.pool.nodes[0], "fetch_json", fetch_pruned_json)
        return Wallet(client, devnet.keys[1], 471)

    transfer = Transfer(create_address(), "USD", 1)
    with pytest.raises(UnresolvedError) as first_failure:
        Wallet(devnet.client, devnet.keys[1], 471).send_transfer(transfer, timeout=0)
    for is_retry in (False, True):
        with pytest.raises(UnresolvedError, match="no node stores") as failure:
            open_wallet(1).send_transfer(transfer, is_retry=is_retry, timeout=30)
        assert any(str(path) in str(failure.value) for path in tmp_path.glob("payments-v1/*.json"))
    assert open_wallet(2).send_transfer(transfer, is_retry=True).id == first_failure.value.transactions[0].id

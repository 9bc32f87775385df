"""A node that halts while a caller waits, simulated by scripted answers."""

from typing import Any

import pytest

from nilvara import Client, Genesis, RequestError, UnresolvedError
from nilvara._http import Node

TRANSACTION_ID = "1" * 112
FINAL_VIEW = {
    "id": TRANSACTION_ID,
    "status": "final",
    "reason": None,
    "position": {"height": 1, "index": 0, "block_hash": "0" * 64},
    "risk": 0.0,
    "vote_risk": None,
    "signer_risk": 0.0,
    "risk_per_day": 0.0,
    "largest_key_share": 0.25,
    "assumptions": {"attacker_share": 0.25, "delay_bound_seconds": 2.0},
    "meets_max_risk": False,
}
HALTED_VIEW = {"id": TRANSACTION_ID, "status": "pending", "reason": "halted", "position": None, "meets_max_risk": False}


def test_halt_withdraws_an_outcome_even_if_another_node_reports_it(
    genesis: Genesis, vectors: Any, monkeypatch: pytest.MonkeyPatch
) -> None:
    statuses = []

    def answer_request(node: Node, path: str, *_: object, **__: object) -> Any:
        is_halted = statuses and node is client.pool.nodes[0]
        if path.startswith("accounts/") and is_halted:
            raise RequestError("the node has halted", "halted")
        view = HALTED_VIEW if is_halted else FINAL_VIEW
        return view | {"results": [view], "network_id": genesis.network_id.hex()}

    monkeypatch.setattr(Node, "fetch_json", answer_request)
    client = Client(["http://first.invalid", "http://second.invalid"], genesis)
    with pytest.raises(UnresolvedError, match="has halted") as failure:
        client.wait_for_outcomes([TRANSACTION_ID], max_risk=1e-9, on_status=statuses.append)
    assert "votes not established" in str(statuses[0])
    assert failure.value.statuses[0].status == client.get_transaction(TRANSACTION_ID).status == "pending"
    with pytest.raises(RequestError, match="halted"):
        client.get_balances(vectors["address"])

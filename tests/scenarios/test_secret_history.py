"""A node whose only peers have stolen every other key, and have a quarter of the hash rate."""

from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import approve_hash_rate, fetch_json, found_network, is_ready, spend_balance

from devnet import wait_until

EPOCH_LENGTH = 20


# With 8%, the victim's own votes give it over a tenth of the secret history's weight.
@pytest.mark.parametrize("victim_percent", [2, 8])
def test_long_secret_history_stays_pending(tmp_path: Path, victim_percent: int) -> None:
    with ExitStack() as stack:
        weights = [4 * victim_percent] + [100 - victim_percent] * 4
        nodes = found_network(stack, tmp_path, weights, "--parameter", f"epoch_length={EPOCH_LENGTH}")
        victim, *attackers = nodes
        attacker_hash_rate = sum(node.settings["hash_rate"] for node in nodes) / 4
        for node in attackers:
            node.settings["hash_rate"] = attacker_hash_rate / len(attackers)
        for node in nodes:
            node.start()
        approve_hash_rate(attackers, attacker_hash_rate)
        wait_until(lambda: is_ready(attackers[0].url))
        transaction_id = spend_balance(attackers[0], victim.address, 180)
        assert transaction_id

        def has_twenty_epochs() -> bool:
            assert fetch_json(victim.url, f"transactions/{transaction_id}").get("status") != "final"
            return fetch_json(victim.url, "status").get("tip_height", 0) >= 20 * EPOCH_LENGTH

        wait_until(has_twenty_epochs, 900)
        assert fetch_json(victim.url, "status")["final_height"] == 0

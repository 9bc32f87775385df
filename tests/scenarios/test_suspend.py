"""A node whose machine is suspended while stolen keys mine a history that is too slow for the vote bound."""

import os
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest
from founded_network import approve_hash_rate, fetch_json, found_network, is_ready, spend_balance

from devnet import wait_until

SUSPEND_SECONDS = 7
OBSERVATION_SECONDS = 40


def test_slow_history_stays_pending_after_suspend(tmp_path: Path) -> None:
    library, lag_file = tmp_path / "suspended_clock.so", tmp_path / "clock-lag"
    source_file = Path(__file__).parent / "suspended_clock.c"
    subprocess.check_call(["cc", source_file, "-fPIC", "-shared", "-ldl", "-o", library])
    lag_file.write_bytes(b"\0")
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [4, 19, 19, 19, 19])
        victim, *attackers = nodes
        attacker_hash_rate = 0.3 * sum(node.settings["hash_rate"] for node in nodes)
        for node in attackers:
            node.settings["hash_rate"] = attacker_hash_rate / len(attackers)
            node.start()
        with pytest.MonkeyPatch.context() as environment:
            environment.setenv("LD_PRELOAD", str(library))
            environment.setenv("CLOCK_LAG_FILE", str(lag_file))
            victim.start()
        approve_hash_rate(attackers, attacker_hash_rate)
        wait_until(lambda: is_ready(attackers[0].url))
        wait_until(lambda: fetch_json(victim.url, "status").get("tip_height", 0) >= 10)
        wait_until(lambda: fetch_json(victim.url, "status").get("withheld_reason") == "low_hash_rate")

        victim.process.send_signal(signal.SIGSTOP)
        os.waitpid(victim.process.pid, os.WUNTRACED)
        payment = stack.enter_context(ThreadPoolExecutor()).submit(spend_balance, attackers[0], victim.address, 180)
        time.sleep(SUSPEND_SECONDS)
        with lag_file.open("r+b") as file:
            file.write(bytes([SUSPEND_SECONDS]))
        victim.process.send_signal(signal.SIGCONT)

        transaction_id = payment.result()
        assert transaction_id
        expected_height = fetch_json(attackers[0].url, "status")["tip_height"] + 20
        end_time = time.monotonic() + OBSERVATION_SECONDS

        def has_observation_ended() -> bool:
            status = fetch_json(victim.url, "status")
            assert status["final_height"] == 0
            return status["tip_height"] >= expected_height and time.monotonic() >= end_time

        wait_until(has_observation_ended, 600)
        assert fetch_json(victim.url, f"transactions/{transaction_id}")["status"] == "pending"

"""Operators lower the reference hash rate of a network that has lost most of its miners."""

import json
from contextlib import ExitStack
from pathlib import Path
from typing import Any

from founded_network import approve_parameter, fetch_json, found_network, is_ready, wait_for_hash_rate

from devnet import wait_until


def test_approved_reference_hash_rate_ends_low_hash_rate(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1] * 4, "--parameter", "initial_vote_work=64")
        hash_rate = sum(node.settings["hash_rate"] for node in nodes) / 4
        for node in nodes:
            node.settings["hash_rate"] = hash_rate / len(nodes)
            node.start()
        wait_for_hash_rate(nodes, hash_rate)
        parameters = fetch_json(nodes[0].url, "network")["parameters"]
        assert parameters["reference_hash_rate"] == 4 * hash_rate
        assert [parameters[name] for name in ("operation_fee", "vote_reward", "block_version")] == [10, 1_000, 5]
        for change, cause in [
            (f"reference_hash_rate={hash_rate / 10}", "too low"),
            (f"reference_hash_rate={hash_rate * 10}", "too high"),
            ("reference_hash_rate=nan", "invalid hash rate"),
            ("block_version=6", "upgrade it first"),
            ("block_version=4", "is in force"),
            ("attacker_share=0.1", "cannot be changed"),
            ("vote_reward=1", "cannot be changed"),
            ("votes_per_block=31", "expected 32 to 512"),
            ("block_interval_ms=100", "expected 250 to 1000"),
            ("operation_fee=0", "disable the reserves"),
            ("operation_fee=101", "within a factor of 10 of 10"),
            (f"operation_fee={2**63}", "could overflow"),
            (f"operation_fee={2**64}", "below 2^64"),
        ]:
            result = approve_parameter(nodes[0], change)
            assert result.returncode != 0 and cause in result.stderr, result.stderr

        change = f"reference_hash_rate={hash_rate}"
        report = json.loads(approve_parameter(nodes[0], change).stdout)
        assert (report["is_recorded"], report["approved_weight_share"]) == (False, 0.25)
        assert all(fetch_json(node.url, "status")["final_height"] == 0 for node in nodes)
        # The approval outlasts a crash.
        nodes[0].process.kill()
        nodes[0].process.wait()
        nodes[0].start()
        assert all(approve_parameter(node, change).returncode == 0 for node in nodes[1:3])
        wait_until(lambda: all(is_ready(node.url) for node in nodes[:3]))
        for node in nodes:
            assert fetch_json(node.url, "network")["parameters"]["reference_hash_rate"] == hash_rate

        # The last node cannot tell the other signers from an attacker with their keys.
        consensus = fetch_json(nodes[3].url, "consensus")
        assert (consensus["final_height"], consensus["awaited_vote_bound"]) == (0, "reduced")
        assert json.loads(approve_parameter(nodes[3], change).stdout)["is_recorded"]
        wait_until(lambda: is_ready(nodes[3].url))


def test_approval_is_refused_without_a_quorum_and_not_repeated_once_recorded(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1] * 4)
        nodes[0].start()
        wait_until(lambda: "final_height" in fetch_json(nodes[0].url, "status"))
        result = approve_parameter(nodes[0], "operation_fee=20")
        assert result.returncode != 0 and "may be behind" in result.stderr, result
        for node in nodes[1:]:
            node.start()
        wait_until(lambda: all(is_ready(node.url) for node in nodes))
        for node in nodes[:3]:
            approve_parameter(node, "operation_fee=20").check_returncode()
        wait_until(
            lambda: all(fetch_json(node.url, "network")["parameters"].get("next_operation_fee") for node in nodes)
        )
        for node in nodes:
            report = json.loads(approve_parameter(node, "operation_fee=20").stdout)
            assert report == {"change": "operation_fee=20", "is_recorded": True}


def test_fee_that_is_repeated_with_a_new_rate_keeps_its_first_height(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1], "--parameter", "epoch_length=48")
        nodes[0].start()
        wait_until(lambda: is_ready(nodes[0].url))

        def get_parameters() -> dict[str, Any]:
            return dict(fetch_json(nodes[0].url, "network")["parameters"])

        def wait_for_height(height: int) -> None:
            wait_until(lambda: fetch_json(nodes[0].url, "status")["final_height"] >= height)

        approve_parameter(nodes[0], "operation_fee=20").check_returncode()
        wait_until(lambda: get_parameters().get("next_operation_fee"))
        first_height = get_parameters()["next_operation_fee"]["first_height"]
        wait_for_height(first_height - 48)
        hash_rate = round(get_parameters()["reference_hash_rate"] * 0.9)
        approve_parameter(nodes[0], f"operation_fee=20 reference_hash_rate={hash_rate}").check_returncode()
        wait_until(lambda: get_parameters()["reference_hash_rate"] == hash_rate)
        wait_for_height(first_height)
        assert get_parameters()["operation_fee"] == 20


def test_approval_of_the_current_value_replaces_an_open_approval(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1] * 4)
        for node in nodes:
            node.start()
        wait_until(lambda: all(is_ready(node.url) for node in nodes))
        for node, fee in [(nodes[0], 100), (nodes[0], 10), (nodes[1], 100), (nodes[2], 100)]:
            approve_parameter(node, f"operation_fee={fee}").check_returncode()
        height = fetch_json(nodes[2].url, "status")["final_height"]
        wait_until(lambda: fetch_json(nodes[2].url, "status")["final_height"] > height + 30)
        assert json.loads(approve_parameter(nodes[2], "operation_fee=100").stdout)["is_recorded"] is False
        assert json.loads(approve_parameter(nodes[3], "operation_fee=100").stdout)["change"] == "operation_fee=100"
        wait_until(lambda: fetch_json(nodes[2].url, "network")["parameters"].get("next_operation_fee"))


def test_recorded_approval_keeps_an_open_approval_of_another_parameter(tmp_path: Path) -> None:
    with ExitStack() as stack:
        nodes = found_network(stack, tmp_path, [1] * 4)
        for node in nodes:
            node.start()
        wait_until(lambda: all(is_ready(node.url) for node in nodes))
        target_rate = fetch_json(nodes[0].url, "network")["parameters"]["target_rate"]
        approve_parameter(nodes[0], "operation_fee=20").check_returncode()
        for node, change in zip(
            nodes[:3], [f"target_rate={target_rate}", "operation_fee=20", "operation_fee=20"], strict=True
        ):
            approve_parameter(node, change).check_returncode()
        wait_until(lambda: fetch_json(nodes[2].url, "network")["parameters"].get("next_operation_fee"))

import json
from contextlib import ExitStack
from pathlib import Path

import pytest
from processes import start_process, stop_process
from retirement import (
    assert_syncing,
    create_successor,
    query_account,
    query_node,
    retire_node,
    run_restored_node,
    wait_for_height,
)

from devnet import run_command, run_devnet, wait_until


@pytest.mark.parametrize("retires_backup", [False, True])
def test_retired_node_serves_no_balance_of_an_earlier_backup(tmp_path: Path, retires_backup: bool) -> None:
    with run_restored_node(tmp_path, retires_backup=retires_backup) as (devnet, _):
        assert_syncing(devnet)


def test_restored_retired_node_answers_once_it_has_caught_up(tmp_path: Path) -> None:
    with run_restored_node(tmp_path, has_successor=True) as (devnet, reported_height), ExitStack() as stack:
        for node in devnet.nodes[1:]:
            start_process(stack, node["command"])
        wait_for_height(devnet, 1, reported_height)
        wait_for_height(devnet, 0, reported_height, timeout=20)


def test_restored_retired_node_catches_up_without_a_successor(tmp_path: Path) -> None:
    with run_restored_node(tmp_path) as (devnet, reported_height), ExitStack() as stack:
        for node in devnet.nodes[1:]:
            start_process(stack, node["command"])

        def has_caught_up() -> bool:
            if query_account(devnet, 0).get("height", 0) >= reported_height:
                return True
            # The peers can commit one more block while they stop. See `known_issues/test_early_retirement.py`.
            final_height = query_node(devnet, 0, "status").get("final_height", 0)
            return reported_height <= final_height < query_node(devnet, 0, "consensus").get("committed_height", 0)

        wait_until(lambda: query_account(devnet, 1))
        wait_until(has_caught_up, 20)


def test_node_that_first_retires_on_a_backup_serves_no_old_balance(tmp_path: Path) -> None:
    with (
        run_restored_node(tmp_path, retires_original=False, retires_backup=True) as (devnet, reported_height),
        ExitStack() as stack,
    ):
        assert_syncing(devnet)
        stop_process(devnet.nodes[0]["pid"])
        create_successor(devnet.nodes[0], tmp_path / "successor")
        start_process(stack, devnet.nodes[0]["command"])
        assert wait_for_height(devnet, 0, 1) >= reported_height


def test_create_that_fails_to_record_the_predecessor_writes_no_configuration(tmp_path: Path) -> None:
    with run_devnet(tmp_path) as devnet:
        wait_for_height(devnet, 0, 2)
        for index, node in enumerate(devnet.nodes):
            stop_process(node["pid"])
            retire_node(node, tmp_path / f"{index}.report")

        def run_create(index: int, name: str, expected_exit_code: int = 0) -> str:
            options = ["--json", "--config", devnet.nodes[index]["config_file"], "--output-directory", tmp_path / name]
            reports = sorted(tmp_path.glob("*.report"))
            return run_command("successor", "create", *options, *reports, expected_exit_code=expected_exit_code)

        expected = json.loads(run_create(1, "reference"))
        # A directory at the record's path fails `create` at that write.
        record_path = devnet.directory / f"nodes/0/key-state/{expected['last_hash']}.predecessor"
        record_path.mkdir()
        run_create(0, "interrupted", expected_exit_code=1)
        assert (tmp_path / "interrupted/genesis.json").exists()
        assert not (tmp_path / "interrupted/node.toml").exists()

        record_path.rmdir()
        assert json.loads(run_create(0, "repeated"))["network_id"] == expected["network_id"]
        assert (tmp_path / "repeated/node.toml").exists()


def test_repeated_create_needs_the_existing_genesis_and_the_same_reports(tmp_path: Path) -> None:
    with run_devnet(tmp_path) as devnet:
        wait_for_height(devnet, 0, 2)
        for index, node in enumerate(devnet.nodes):
            stop_process(node["pid"])
            retire_node(node, tmp_path / f"{index}.report")
        first, reports = tmp_path / "first", sorted(tmp_path.glob("*.report"))
        create_successor(devnet.nodes[0], first)

        def run_create(name: str, *arguments: str | Path, expected_exit_code: int = 0) -> list[str]:
            options = ["--config", devnet.nodes[0]["config_file"], "--output-directory", tmp_path / name]
            run_command("successor", "create", *options, *arguments, expected_exit_code=expected_exit_code)
            return sorted(path.name for path in tmp_path.glob(f"{name}/*"))

        existing = ["--existing-genesis", first / "genesis.json"]
        assert run_create("before-start", *existing, *reports) == ["adopted.blocks", "outcomes.csv"]
        # Opening the successor's directory records its start.
        retire_node({"config_file": first / "node.toml"}, first / "next.report")
        for arguments in [reports, [*reports, "--allow-lost-finality"], [*existing, *reports[1:]]]:
            assert run_create("refused", *arguments, expected_exit_code=1) == []
        for name, flags in [("repeated", []), ("repeated-with-flag", ["--allow-lost-finality"])]:
            assert run_create(name, *existing, *flags, *reports) == ["adopted.blocks", "outcomes.csv"]
            assert (tmp_path / name / "adopted.blocks").read_bytes() == (first / "adopted.blocks").read_bytes()
        assert run_create("refused", "--abandon-successor", *reports, expected_exit_code=1) == []
        assert "node.toml" in run_create("second", "--abandon-successor", *reports[:-1])

        # One report has under a third of the weight.
        assert "node.toml" in run_create("minority", "--abandon-successor", "--allow-lost-finality", reports[0])
        minority = ["--existing-genesis", tmp_path / "minority/genesis.json", reports[0]]
        assert run_create("refused", *minority, expected_exit_code=1) == []
        assert run_create("accepted", *minority, "--allow-lost-finality") == ["adopted.blocks", "outcomes.csv"]

"""`--log-phases`, and the scripts that read its output."""

import re
import runpy
import subprocess
import sys
from pathlib import Path

import pytest

from devnet import BINARY, run_devnet

SCRIPT_DIRECTORY = Path(__file__).parent.parent / "scripts"


def run_script(name: str, *arguments: object) -> str:
    return subprocess.check_output([sys.executable, SCRIPT_DIRECTORY / name, *map(str, arguments)], text=True)


def test_nodes_log_every_phase_of_the_breakdown(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("NILVARA_LOG_PHASES", "true")
    monkeypatch.syspath_prepend(SCRIPT_DIRECTORY)
    with run_devnet(tmp_path) as devnet, (tmp_path / "load.log").open("w") as load_log:
        # The probability that none of 10,000 transfers is sampled is 3e-9.
        options = ["--devnet", devnet.directory, "--rate=2000", "--duration=5s", "--timeout=10m", "--wait-for-finality"]
        subprocess.run([BINARY, "load", *options], stderr=load_log, check=True)
        (tmp_path / "threads.jsonl").write_text(run_script("sample_threads.py", devnet.directory, "--seconds=2"))

    logs = "".join(Path(node["log_file"]).read_text() for node in devnet.nodes)
    expected_events = {event for event, _, _ in runpy.run_path(SCRIPT_DIRECTORY / "time_breakdown.py")["BLOCK_PHASES"]}
    expected_events |= {"submitted", "admitted", "round_started", "build_requested", "proposed", "included"}
    # A node with a quarter of the weight does not wait for the full vote bound.
    assert expected_events - set(re.findall(r"TRACE phase: (\w+)", logs)) <= {"vote_bound_met"}

    output = run_script("time_breakdown.py", tmp_path, "0-9999", "--blocks")
    assert re.search(r"^[1-9]\d* of \d+ sampled final transfers", output, re.MULTILINE), output
    assert "| all threads running |" in output

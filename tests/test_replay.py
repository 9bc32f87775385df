"""The fault suite under `nilvara-replay`."""

import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

REPLAY_BINARY = os.environ.get("NILVARA_REPLAY_BINARY", "")
pytestmark = pytest.mark.skipif(not REPLAY_BINARY, reason="NILVARA_REPLAY_BINARY is not set")


def replay_scenario(scenario: str, seed: int) -> str:
    """Return the line that summarizes the simulation, without its real duration."""
    options = [f"--scenario={scenario}", f"--seed={seed}", "--nodes=4", "--rate=100", "--power-losses"]
    command = [REPLAY_BINARY, f"--seed={seed}", os.environ["NILVARA_BINARY"], "fault-suite", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=1_500, check=False)
    assert result.returncode == 0, result.stdout + result.stderr
    return re.sub(r"^seed \d+: | in [\d.]+ s", "", result.stderr.splitlines()[-1])


def test_seed_determines_the_run() -> None:
    with ThreadPoolExecutor() as executor:
        first, repeated, other = executor.map(replay_scenario, ["kill-all"] * 3, [1, 1, 2])
    assert first == repeated != other


def test_random_faults_with_power_losses_keep_every_promise() -> None:
    with ThreadPoolExecutor() as executor:
        summaries = list(executor.map(replay_scenario, ["random", "random", "random-storage"], [1, 2, 109]))
    assert " 0 failed reads" not in summaries[-1]
    assert not any(" 0 power losses" in summary for summary in summaries)

"""The README's first command, which CI cannot afford to build in the release profile."""

import json
import subprocess

from devnet import ROOT_DIRECTORY


def test_cargo_run_at_the_root_selects_the_command_line() -> None:
    command = ["cargo", "metadata", "--no-deps", "--offline", "--format-version", "1"]
    packages = json.loads(subprocess.check_output(command, cwd=ROOT_DIRECTORY))["packages"]
    assert [package["default_run"] for package in packages if package["default_run"]] == ["nilvara"]

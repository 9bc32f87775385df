"""Runs client processes with a kill timer, and records their exit codes and outcomes."""

import json
import os
import random
import subprocess
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from promise_check.network import Network
from promise_check.record import Json, Recorder

KILL_PROBABILITY = 0.5
INTENT_TIMEOUT = 240.0
MACHINE_COUNT = 3
SDK_VERBS = ("transfer", "cancel", "post", "void")


class Caller:
    def __init__(self, network: Network, recorder: Recorder, binary: Path, seed: int) -> None:
        self.network, self.recorder, self._binary, self._random = network, recorder, binary, random.Random(seed)

    def select_client(self, verb: object) -> tuple[str, list[object]]:
        """Returns the name of a random client that supports `verb`, and the start of its command."""
        if verb in SDK_VERBS and self._random.random() < 0.4:
            return "sdk", [sys.executable, Path(__file__).with_name("sdk_call.py")]
        return "cli", [self._binary]

    def repeat_call(
        self,
        name: str,
        command: list[object],
        machine: int | None = None,
        exit_codes: tuple[int, ...] = (0, 1),
        amount: int = 1,
    ) -> Json:
        deadline = time.monotonic() + INTENT_TIMEOUT
        while (call := self.run_call(name, command, machine, amount))["exit_code"] not in exit_codes:
            if time.monotonic() > deadline:
                raise TimeoutError(f"{name} has no outcome after {INTENT_TIMEOUT} s: {call}")
        return call

    def run_call(self, name: str, command: list[object], machine: int | None, amount: int = 1) -> Json:
        """Uses a random client, one or two random nodes, and a random state directory unless `machine` selects one."""
        time.sleep(self._random.uniform(0, 0.5))
        verb = command[1] if command[0] in ("exchange", "instruction") else command[0]
        client, program = self.select_client(verb)
        urls = self._random.sample(self.network.urls, self._random.randint(1, 2))
        options = ["--json", "--node", ",".join(urls)]
        if verb not in ("find", "offer"):
            options += ["--timeout", f"{self._random.choice([1, 5, 20])}s"]
        machine = self._random.randrange(MACHINE_COUNT) if machine is None else machine
        environment = os.environ | {"NILVARA_STATE_DIRECTORY": str(self.network.directory / f"state-{machine}")}
        kill_delay = self._random.uniform(0, 2) ** 2 if self._random.random() < KILL_PROBABILITY else 30
        arguments, exit_code = list(map(str, [*program, *command, *options])), None
        try:
            process = subprocess.run(arguments, env=environment, capture_output=True, timeout=kill_delay)
            exit_code, output, error_output = process.returncode, process.stdout, process.stderr
        except subprocess.TimeoutExpired as error:
            output, error_output = error.stdout or b"", error.stderr or b""
        view = json.loads(output.splitlines()[-1]) if output.endswith(b"}\n") else {}
        view = view.get("outcome") or view
        outcome = None
        if view.get("position"):
            outcome = {"height": view["position"]["height"], "transaction_id": view["id"], "status": view["status"]}
        call = {"name": name, "verb": verb, "client": client, "amount": amount, "exit_code": exit_code}
        call |= {
            "outcome": outcome,
            "nodes": list(map(self.network.urls.index, urls)),
            "is_retry": "--retry" in command,
            "options": [word for word in arguments if word.startswith("--")],
        }
        self.recorder.write_entry("call", error_output=error_output.decode(errors="replace")[-500:], **call)
        return call


def run_concurrently(*tasks: Callable[[], object]) -> None:
    with ThreadPoolExecutor(len(tasks)) as executor:
        for future in [executor.submit(task) for task in tasks]:
            future.result()

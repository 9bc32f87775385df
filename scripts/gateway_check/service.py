"""The broker's processes, its requests and the faults. Gateway 2 belongs to a customer who pays the broker."""

import base64
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from itertools import count
from pathlib import Path

import urllib3
from payment_check.chain import fetch_block
from promise_check.network import Network, wait_until
from promise_check.record import Json, Recorder

WORKER_COUNT = 96
RECEIVER = 3
# The only node of gateway 1 in half of its starts, which a partition makes lag.
LAGGING_NODE = 3
CERTIFICATE_COMMAND = (
    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -noenc -keyout tls.key -out tls.crt "
    "-subj /CN=gateway -addext subjectAltName=IP:127.0.0.1"
)
SOFTHSM_URI = "pkcs11:token=broker;object=payments?module-path=/usr/lib/softhsm/libsofthsm2.so"


def find_free_port() -> int:
    """Returns a port below the ephemeral range, so that no connection takes it during a restart."""
    while True:
        with suppress(OSError), socket.create_server(("127.0.0.1", port := random.randrange(29100, 30000))):
            return port


class Service:
    def __init__(
        self, exit_stack: ExitStack, binary: Path, directory: Path, recorder: Recorder, seed: int, uses_tls: bool
    ) -> None:
        os.chdir(directory)
        subprocess.run(CERTIFICATE_COMMAND.split(), check=True, capture_output=True)
        self._http_pool = urllib3.PoolManager(maxsize=2 * WORKER_COUNT, retries=False, timeout=20, ca_certs="tls.crt")
        self._scheme = "https" if uses_tls else "http"
        os.environ |= {"SOFTHSM2_CONF": str(directory / "softhsm.conf"), "NILVARA_PKCS11_PIN": "1234"}
        self._exit_stack, self._recorder, self._seed, self._random = exit_stack, recorder, seed, random.Random(seed)
        self._network = Network(exit_stack, binary, directory, None, seed, honest_node_count=4)
        self._lagging_share = 0.5
        self._ports = [find_free_port() for _ in range(4)]
        self._processes: dict[int, subprocess.Popen[bytes]] = {}
        self._customer = self._run_command("key show devnet/account-keys/0.key")
        self._broker = self._run_command("key generate broker.key")
        self._create_account()
        Path("tokens").write_text("all\nshop scopes=pay max_amount=USD:500 key_prefix=shop:\n")
        Path("secret").write_text(f"whsec_{base64.b64encode(os.urandom(32)).decode()}\n")
        for index in range(4):
            self._start_process(index)

    def _run_command(self, arguments: str) -> str:
        result = self._network.run_command(*arguments.split())
        if result.returncode:
            raise RuntimeError(f"`{arguments}` exited with {result.returncode}: {result.stderr}")
        return result.stdout.strip()

    def _create_account(self) -> None:
        """Funds only the fees, and lets either the key file or the token sign."""
        Path("softhsm").mkdir()
        Path("softhsm.conf").write_text(f"directories.tokendir = {Path('softhsm').resolve()}\n")
        for command in (
            "softhsm2-util --init-token --free --label broker --pin 1234 --so-pin 5678",
            "openssl genpkey -algorithm ed25519 -out key.pem",
            "softhsm2-util --import key.pem --token broker --label payments --id 01 --pin 1234",
        ):
            subprocess.run(command.split(), check=True, capture_output=True)
        signers = f"{self._broker},{self._run_command(f'key show {SOFTHSM_URI}')}"
        for arguments in (
            f"transfer --key devnet/account-keys/0.key --to {self._broker} --amount 1000 --asset NIL",
            f"draft set-policy --account {self._broker} --threshold 1 --signer {signers} --output policy.json",
        ):
            self._run_command(f"{arguments} --devnet devnet")
        self._run_command("draft sign policy.json --key broker.key --offline")
        self._run_command("draft submit policy.json --devnet devnet")
        self._network.wait_for_new_final_block()

    def _start_process(self, index: int) -> None:
        if index == RECEIVER:
            command = [sys.executable, Path(__file__).with_name("receiver.py"), str(self._ports[index]), "webhooks"]
            process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
            self._processes[index] = self._exit_stack.enter_context(process)
            self._exit_stack.callback(process.kill)
            return
        urls = self._random.sample(self._network.urls, 3)
        if index == 1 and self._random.random() < self._lagging_share:
            urls = [self._network.urls[LAGGING_NODE]]
        key = ["broker.key", f"{SOFTHSM_URI}&account={self._broker}", "devnet/account-keys/0.key"][index]
        arguments = f"--key {key} --token-file tokens --listen 127.0.0.1:{self._ports[index]} --node {','.join(urls)}"
        if self._scheme == "https":
            arguments += " --tls-certificate tls.crt --tls-key tls.key"
        if index < 2:
            arguments += f" --webhook-url http://127.0.0.1:{self._ports[RECEIVER]}/{index} --webhook-max-events 7"
            arguments += f" --webhook-secret-file secret --webhook-cursor-file cursor-{index}.json"
        self._recorder.write_entry("start", gateway=index, urls=urls)
        self._processes[index] = self._network.start_command(f"gateway-{index}.log", "gateway", *arguments.split())

    def _send_request(
        self, gateway: int, route: str, body: Json | None = None, key: str = "", token: str = "all"
    ) -> tuple[int, Json]:
        """Returns the HTTP status, which is 0 without a response, and the body."""
        headers = {"authorization": f"Bearer {token}"} | ({"idempotency-key": key} if key else {})
        url = f"{self._scheme}://127.0.0.1:{self._ports[gateway]}/v1/{route}"
        try:
            response = self._http_pool.request(
                "GET" if body is None else "POST", url, json=body or None, headers=headers
            )
        except urllib3.exceptions.HTTPError:
            return 0, {}
        return response.status, response.json()

    def _fetch_json(self, gateway: int, route: str) -> Json:
        for _ in range(60):
            status, body = self._send_request(gateway, route)
            if status == 200:
                return body
            time.sleep(1)
        raise TimeoutError(f"gateway {gateway} answers {route} with HTTP {status}: {body}")

    def _call_gateway(self, gateway: int, verb: str, key: str, body: Json | None = None, token: str = "all") -> bool:
        """Records one request, and returns whether the manual lets the client stop repeating it."""
        route = {"pay": "payments?wait=4s", "get": f"payments/{key}", "cancel": f"payments/{key}/cancel?wait=4s"}[verb]
        fields = {"gateway": gateway, "verb": verb, "key": key, "body": body, "start_time": time.monotonic()}
        status, response = self._send_request(gateway, route, body, key if verb == "pay" else "", token)
        self._recorder.write_entry("call", **fields, token=token, status=status, response=response)
        return status in (200, 400, 401, 403) or response.get("error", {}).get("code") == "key_reuse"

    def _repeat_call(self, generator: random.Random, gateway: int, verb: str, key: str, body: Json) -> None:
        time.sleep(generator.choice([0, 0, 0.1, 1, 3]) * generator.random())
        while not self._call_gateway(gateway, verb, key, body):
            time.sleep(generator.random())
            gateway = generator.randrange(2)

    def _run_intent(self, index: int) -> None:
        """Sends one key to both gateways at once, and later again. The customer funds only most of the payments."""
        generator, key = random.Random(f"{self._seed}-{index}"), f"order-{index}"
        body = {"recipient": self._customer, "asset": "USD", "amount": str(generator.randint(1, 999)), "reference": key}
        deposit = body | {"recipient": self._broker, "amount": str(generator.randint(1, 700))}
        self._send_request(2, "payments?wait=0s", deposit, key)
        if generator.random() < 0.2:
            body["deadline_ms"] = int(1000 * (time.time() + generator.uniform(0, 4)))
        other_body = body | {"amount": str(int(body["amount"]) + 1)}
        calls = [("pay", body), generator.choice([("pay", body), ("pay", body), ("pay", other_body), ("cancel", {})])]
        generator.shuffle(calls)
        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(self._repeat_call, random.Random(index), 0, calls[0][0], key, calls[0][1])
            self._repeat_call(generator, 1, calls[1][0], key, calls[1][1])
            future.result()
        for gateway in range(2):
            self._call_gateway(gateway, "get", key)
            self._call_gateway(gateway, "get", f"order-{max(0, index - generator.randrange(8 * WORKER_COUNT))}")
        # Without a deadline, a gateway that forgot an `expired` or a `rejected` would now pay.
        repeated_body = {name: value for name, value in body.items() if name != "deadline_ms"}
        self._repeat_call(generator, generator.randrange(2), "pay", key, repeated_body)
        forbidden_calls = [("pay", f"shop:{key}", body | {"amount": "501"}), ("cancel", f"shop:{key}", {})]
        forbidden_calls += [("pay", f"other:{key}", body | {"amount": "1"}), ("get", key, None)]
        self._call_gateway(generator.randrange(2), *generator.choice(forbidden_calls), token="shop")

    def _kill_process(self, index: int) -> None:
        self._processes[index].kill()
        self._processes[index].wait()
        time.sleep(self._random.uniform(0, 2))
        self._start_process(index)

    def _kill_nodes(self, node_indexes: list[int]) -> None:
        for index in node_indexes:
            self._network.stop_node(index, signal.SIGKILL)
        self._kill_processes(self._random.uniform(2, 8))
        self._network.restart_nodes(node_indexes)

    def _kill_processes(self, duration: float) -> None:
        end_time = time.monotonic() + duration
        while time.monotonic() < end_time:
            time.sleep(self._random.uniform(1, 6))
            self._recorder.write_entry("kill", index=(index := self._random.choice([0, 1, RECEIVER])))
            self._kill_process(index)

    def _inject_fault(self, fault: str) -> None:
        self._recorder.write_entry("fault", name=fault)
        if fault.startswith("kill"):
            self._kill_nodes(self._random.sample(range(4), int(fault.split()[1])))
        elif fault == "erase disk":
            self._network.stop_node(LAGGING_NODE, signal.SIGKILL)
            shutil.rmtree(self._network.nodes[LAGGING_NODE]["data_directory"])
            self._network.restart_nodes([LAGGING_NODE])
            self._kill_processes(8)
        elif fault == "pause":
            self._network.signal_nodes([node_index := self._random.randrange(4)], signal.SIGSTOP)
            self._kill_processes(8)
            self._network.signal_nodes([node_index], signal.SIGCONT)
        else:
            self._network.set_link_fault(*fault.split())
            self._kill_processes(self._random.uniform(10, 30))
            self._network.set_link_fault("heal")
        if not self._network.wait_for_new_final_block():
            raise TimeoutError(f"finality has not resumed after `{fault}`")
        # A gateway exits at its start if no node answers.
        for index in [index for index, process in self._processes.items() if process.poll() == 1]:
            self._start_process(index)

    def run(self, duration: float) -> None:
        opening, intent_indexes, stop_event = self._fetch_json(0, "balances"), count(), threading.Event()

        def run_worker() -> None:
            while not stop_event.is_set():
                self._run_intent(next(intent_indexes))

        faults = ["kill 1", "kill 2", "kill 4", "erase disk", "pause", "partition 0-1", f"partition {LAGGING_NODE}"]
        end_time, executor = time.monotonic() + duration, ThreadPoolExecutor(WORKER_COUNT)
        futures = [executor.submit(run_worker) for _ in range(WORKER_COUNT)]
        try:
            while time.monotonic() < end_time:
                for fault in self._random.sample(faults, len(faults)):
                    self._inject_fault(fault)
        finally:
            stop_event.set()
        for future in futures:
            future.result()
        for _ in range(2):
            self._network.wait_for_new_final_block()
        # After `erase disk`, the lagging node may lack the history that the events need.
        self._lagging_share = 0.0
        self._kill_process(1)
        self._record_reports(opening, self._fetch_json(1, "balances"))

    def _record_reports(self, opening: Json, closing: Json) -> None:
        first_height, last_height, write_entry = opening["height"] + 1, closing["height"], self._recorder.write_entry
        for height in range(first_height, last_height + 1):
            for payment in fetch_block(self._network.urls[height % LAGGING_NODE], height)[0]:
                write_entry("payment", **payment)
        page, events = {"has_more": True, "next_cursor": opening["cursor"]}, []
        while page["has_more"]:
            page = self._fetch_json(len(events) % 2, f"events?cursor={page['next_cursor']}&to_height={last_height}")
            events += page["events"]
        statement = f"statement {self._broker} --devnet devnet --from-height {first_height} --to-height {last_height}"
        formats = {"csv": "--raw-references", "camt": "--format camt.053"}
        texts = {name: self._run_command(f"{statement} {option}") for name, option in formats.items()}
        secret = Path("secret").read_text().strip()
        write_entry("reports", opening=opening, closing=closing, events=events, secret=secret, **texts)
        wait_until(lambda: Path("webhooks").read_text().count(events[-1]["id"]) >= 2, 120)
        for line in Path("webhooks").read_text().splitlines():
            # A kill can truncate a message, which the receiver has then not acknowledged.
            with suppress(json.JSONDecodeError):
                write_entry("webhook", **json.loads(line))

"""A node whose old blocks are only in an S3 bucket must answer like an intact node, or fail."""

import json
import random
import re
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import urllib3
from promise_check.network import wait_until
from seaweed import BUCKET, OWNER_CREDENTIALS, S3Server

from .operator import Operator
from .s3_proxy import FAULTS, S3Proxy, damage_body

S3_NODE = 3
PAYMENT_COUNT = 12
FAULT_SECONDS = 20
SETTINGS = {"segment_bytes": "262144", "certificate_heights": "0", "recent_bytes": "0", "archive_timeout": '"3s"'}


class ArchiveScenario:
    def __init__(self, exit_stack: ExitStack, operator: Operator, seed: int) -> None:
        self._operator, self._network, self._random = operator, operator.network, random.Random(seed)
        self._server = S3Server(exit_stack, self._network.directory / "s3")
        self._proxy = exit_stack.enter_context(S3Proxy(self._server.endpoint))
        threading.Thread(target=self._proxy.serve_forever, daemon=True).start()
        self._sender = self._network.run_command("key", "generate", "sender.key").stdout.strip()
        self._recipient = self._network.run_command("key", "generate", "recipient.key").stdout.strip()

    def run(self) -> None:
        operator, network = self._operator, self._network
        self._configure_archive()
        funding = f"transfer --key devnet/account-keys/0.key --to {self._sender} --amount 100 --asset NIL"
        network.run_command(*funding.split(), "--devnet", "devnet").check_returncode()
        self._payments = [self._send_payment(index, 0) for index in range(PAYMENT_COUNT)]
        self._last_height = self._payments[-1]["position"]["height"]
        operator.expect(wait_until(self._has_left_log, 180), "the payments' blocks leave the log")
        for damage in ("altered", "deleted", "altered, empty disk"):
            operator.kill_node(S3_NODE)
            object_count = self._damage_objects(is_deleted=damage == "deleted")
            if "empty" in damage:
                operator.erase_disk(S3_NODE)
            network.restart_nodes([S3_NODE])
            operator.expect_ready(f"{object_count} objects were {damage}")
            operator.expect(wait_until(self._has_left_log, 180), "the blocks have left the log")
            self._expect_correct_answers(damage)
            operator.expect(wait_until(lambda: set(self._compare_answers(10)) == {"equal"}, 180), "they are repaired")
        for fault in FAULTS:
            # A restart empties the node's caches.
            operator.kill_node(S3_NODE)
            self._proxy.fault = fault
            network.restart_nodes([S3_NODE])
            operator.expect(network.wait_for_new_final_block(), f"{fault}: the node starts and finalizes")
            self._expect_correct_answers(fault)
            self._proxy.fault = None
            operator.expect(wait_until(lambda: set(self._compare_answers(2)) == {"equal"}, 60), f"{fault} has ended")
        for fault in ("alter", "missing"):
            operator.kill_node(S3_NODE)
            operator.erase_disk(S3_NODE)
            self._proxy.fault = fault
            network.restart_nodes([S3_NODE])
            operator.expect(network.wait_for_new_final_block(), f"{fault}, empty disk: the node finalizes")
            self._expect_correct_answers(f"{fault}, empty disk")
            self._proxy.fault = None
            operator.expect_ready(f"{fault}, empty disk")
            operator.expect(wait_until(self._has_left_log, 180), "the blocks leave the log again")
            counts = self._compare_answers(5)
            operator.expect(set(counts) == {"equal"}, f"afterwards: {dict(counts)}")
        balance = network.fetch_json(0, f"accounts/{self._recipient}")["balances"]["NIL"]
        operator.expect(int(balance) == PAYMENT_COUNT * 10**6, f"the repeated keys have paid {balance} in total")
        print(f"S3 requests: {dict(self._proxy.request_counts)}")

    def _configure_archive(self) -> None:
        """With a file of served accounts, the node also needs the archive to look up the others' old payment ids."""
        access_key, secret_key = OWNER_CREDENTIALS.values()
        archive = f'url = "s3://{BUCKET}/node", endpoint = "{self._proxy.endpoint}", region = "test", '
        archive += f'access_key_id = "{access_key}", secret_access_key = "{secret_key}"'
        (served_file := self._network.directory / "served.txt").write_text(f"{self._recipient}\n")
        self._operator.kill_node(S3_NODE)
        for name, value in (
            SETTINGS | {"archive": f"{{{archive}}}", "served_accounts_file": f'"{served_file}"'}
        ).items():
            self._operator.change_setting(S3_NODE, "storage", name, value)
        self._network.restart_nodes([S3_NODE])

    def _damage_objects(self, is_deleted: bool) -> int:
        """Deletes every stored object of a pack, or changes one of its bytes. Returns their number."""
        listing = urllib3.request("GET", f"{self._server.endpoint}/{BUCKET}?list-type=2&prefix=node/").data.decode()
        for name in (names := re.findall(r"<Key>([^<]+\.(?:blocks|index))</Key>", listing)):
            url = f"{self._server.filer_url}/buckets/{BUCKET}/{name}"
            body = None if is_deleted else damage_body("alter", urllib3.request("GET", url).data, b"")
            urllib3.request("DELETE" if is_deleted else "PUT", url, body=body)
        return len(names)

    def _expect_correct_answers(self, description: str) -> None:
        counts = self._compare_answers(FAULT_SECONDS)
        self._operator.expect(not counts["wrong"], f"{description}: {dict(counts)}")

    def _has_left_log(self) -> bool:
        directory = self._operator.get_data_directory(S3_NODE)
        first_height = min(int(path.stem.split("-")[1]) for path in directory.glob("log/*.log"))
        return first_height > self._last_height and not list(directory.glob("archive/*.log"))

    def _send_payment(self, index: int, node_index: int) -> dict | None:
        arguments = f"transfer --key sender.key --to {self._recipient} --amount 1 --asset NIL --reference INV-{index}"
        arguments += f" --idempotency-key order-{index} --timeout 20s --json --node {self._network.urls[node_index]}"
        process = self._network.run_command(*arguments.split())
        return None if process.returncode == 3 else json.loads(process.stdout or "{}")

    def _fetch_answer(self, node_index: int, query: str, index: int, height: int) -> object:
        """Returns None for an error that claims nothing. Omits the risk, which each node computes for itself."""
        network, transaction_id = self._network, self._payments[index]["id"]
        if query == "transfer":
            return (view := self._send_payment(index, node_index)) and view.get("position", view)
        if query.startswith("statement"):
            address = self._sender if query == "statement" else self._recipient
            options = ["--to-height", self._last_height, "--node", network.urls[node_index]]
            process = network.run_command("statement", address, *options)
            return None if process.returncode else [line.split(",")[:11] for line in process.stdout.splitlines()]
        path, field = {
            "block": (f"blocks/{height}", "hash"),
            "events": (f"blocks/{height}/transactions", "events"),
            "status": (f"transactions/{transaction_id}", "position"),
            "proof": (f"transactions/{transaction_id}/proof", "merkle_path"),
            "payment": (f"accounts/{self._sender}/payments?idempotency_key=order-{index}", "position"),
        }[query]
        status, body = self._operator.fetch_response(node_index, f"/v1/{path}")
        if status in (0, 410, 500, 503):
            return None
        view = json.loads(body)
        view = view.get("results", [view])[0]
        if view.get("reason") in ("syncing", "history_unavailable"):
            return None
        if field == "events" and status == 200:
            return [(event["id"], event["status"], event["transfers"]) for event in view[field]]
        return view.get(field) or (node_index, view)

    def _compare_answers(self, duration: float) -> Counter[str]:
        end_time = time.monotonic() + duration

        def compare_query(query: str) -> Counter[str]:
            counts = Counter[str]()
            while not counts or time.monotonic() < end_time:
                arguments = (query, self._random.randrange(PAYMENT_COUNT), self._random.randint(1, self._last_height))
                actual, expected = (self._fetch_answer(index, *arguments) for index in (S3_NODE, 0))
                verdict = f"{query} failed" if actual is None else "equal" if actual == expected else "wrong"
                if verdict == "wrong":
                    print(f"{arguments}: {str(actual)[:500]}, expected {str(expected)[:500]}")
                counts[verdict] += 1
                time.sleep(0.3)
            return counts

        queries = [
            "transfer",
            "statement",
            "statement of a served account",
            "block",
            "events",
            "status",
            "proof",
            "payment",
        ]
        with ThreadPoolExecutor(len(queries)) as executor:
            return sum(executor.map(compare_query, queries), Counter())

"""A payment service in TypeScript, generated from the schema, pays through two gateways during kills and partitions."""

import base64
import json
import os
import shutil
import socket
import subprocess
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import urllib3
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from devnet import BINARY, ROOT_DIRECTORY, create_address, run_command, run_devnet, wait_until
from nilvara import Transfer, Wallet

CLIENT_DIRECTORY, TOKEN = ROOT_DIRECTORY / "tests/gateway_client", "secret"


def read_records(path: Path, field: str) -> list[Any]:
    """Omits a last line that is still being written."""
    return [record for record in map(json.loads, path.read_text().split("\n")[:-1]) if field in record]


def compile_client(directory: Path, schema: Any) -> None:
    assert (CLIENT_DIRECTORY / "node_modules").exists(), f"run npm ci in {CLIENT_DIRECTORY}"
    shutil.copytree(CLIENT_DIRECTORY, directory, ignore=shutil.ignore_patterns("node_modules"))
    (directory / "node_modules").symlink_to(CLIENT_DIRECTORY / "node_modules")
    (directory / "schema.json").write_text(json.dumps(schema))
    for command in (["openapi-typescript", "schema.json", "--output", "schema.d.ts"], ["tsc"]):
        subprocess.run([f"node_modules/.bin/{command[0]}", *command[1:]], cwd=directory, check=True)


def test_service_reconciles_after_kills_and_partitions(tmp_path: Path) -> None:
    secrets = ["whsec_" + base64.b64encode(os.urandom(length)).decode() for length in (24, 64)]
    (tmp_path / "secrets").write_text("\n".join(secrets))
    (tmp_path / "tokens").write_text(TOKEN + "\n")
    service_log, webhook_log, recipient = tmp_path / "service.jsonl", tmp_path / "webhooks.jsonl", create_address()
    webhook_log.touch()
    with ExitStack() as stack:
        devnet = stack.enter_context(run_devnet(tmp_path))
        listener = stack.enter_context(socket.create_server(("127.0.0.1", 0)))

        def start_process(command: list[object], **options: Any) -> subprocess.Popen[str]:
            process = stack.enter_context(subprocess.Popen(list(map(str, command)), text=True, **options))
            stack.callback(process.kill)
            return process

        def start_gateway(index: int) -> subprocess.Popen[str]:
            urls = devnet.urls[::-1] if index else devnet.urls
            command = [BINARY, "gateway", "--node", ",".join(urls), "--key", devnet.key_files[0]]
            command += ["--listen", "127.0.0.1:0", "--token-file", tmp_path / "tokens"]
            command += ["--webhook-url", f"http://127.0.0.1:{listener.getsockname()[1]}/{index}"]
            command += ["--webhook-secret-file", tmp_path / "secrets"]
            process = start_process([*command, "--webhook-cursor-file", tmp_path / f"{index}"], stdout=subprocess.PIPE)
            (tmp_path / "url").write_text("http://" + process.stdout.readline().split()[-1])
            (tmp_path / "url").rename(tmp_path / f"{index}.url")
            return process

        def start_receiver(secret: str) -> subprocess.Popen[str]:
            command = ["node", tmp_path / "client/receiver.js", secret, listener.fileno(), webhook_log]
            return start_process(command, pass_fds=[listener.fileno()])

        def wait_for_records(path: Path, field: str, added_count: int) -> None:
            expected_count = len(read_records(path, field)) + added_count
            wait_until(lambda: service.poll() is not None or len(read_records(path, field)) >= expected_count)
            assert service.poll() is None

        gateways = [start_gateway(index) for index in range(2)]
        schema = urllib3.request("GET", (tmp_path / "0.url").read_text() + "/openapi.json").json()
        validate(schema)
        compile_client(tmp_path / "client", schema)
        receiver = start_receiver(secrets[0])
        command = ["node", tmp_path / "client/service.js", TOKEN, recipient, tmp_path / "0.url", tmp_path / "1.url"]
        service = start_process(command, stdin=subprocess.PIPE, stdout=stack.enter_context(service_log.open("w")))
        wait_for_records(service_log, "key", 10)
        deposit = Transfer(devnet.keys[0].address, "USD", "12.34", "deposit")
        assert Wallet(devnet.client, devnet.keys[1]).send_transfer(deposit, idempotency_key="deposit").is_final

        gateways[0].kill()
        wait_for_records(service_log, "key", 10)
        gateways[0] = start_gateway(0)
        # The second gateway's first node is cut off, and the receiver crashes.
        run_command("fault", "--devnet", devnet.directory, "partition", "0-2", "3")
        wait_for_records(webhook_log, "id", 1)
        assert receiver.poll() is None
        receiver.kill()
        wait_for_records(service_log, "key", 20)
        receiver = start_receiver(secrets[1])
        # No side has a quorum, and both gateways lose their pending payments.
        run_command("fault", "--devnet", devnet.directory, "partition", "0-1", "2-3")
        wait_for_records(service_log, "retry", 20)
        for gateway in gateways:
            gateway.kill()
        gateways = [start_gateway(index) for index in range(2)]
        run_command("fault", "--devnet", devnet.directory, "heal")
        service.stdin.close()
        wait_until(lambda: service.poll() is not None)
        assert service.returncode == 0

        orders = read_records(service_log, "key")
        report, other_report = read_records(service_log, "events")
        events = report["events"]
        assert list(map(select_stable_fields, events)) == list(map(select_stable_fields, other_report["events"]))
        for index in range(2):
            wait_until(lambda index=index: events[-1]["id"] in list_delivered_events(webhook_log, index))
            delivered = list_delivered_events(webhook_log, index)
            assert list(delivered.values())[: len(events)] == list(map(select_stable_fields, events))
        assert receiver.poll() is None
        wait_until(lambda: devnet.client.get_balances(recipient).freshness.final_height >= report["closing"]["height"])
        received_amount = devnet.client.get_balances(recipient)["USD"] * 100

    def check_schema(name: str, value: Any) -> None:
        Draft202012Validator({"$ref": f"#/components/schemas/{name}", "components": schema["components"]}).validate(
            value
        )

    check_schema("Balances", report["closing"])
    outcomes = {}
    for order in orders:
        [(payment_id, status)] = {(answer["payment_id"], answer["status"]) for answer in order["answers"]}
        outcomes[payment_id] = (status, order["amount"] if status == "final" else None)
        check_schema("Payment", order["answers"][0])
    assert {"final", "rejected"} <= {status for status, _ in outcomes.values()}
    outgoing = [event for event in events if event["type"] == "outgoing"]
    assert sorted((event["payment_id"], (event["status"], event["amount"])) for event in outgoing) == sorted(
        outcomes.items()
    )
    assert received_amount == sum(int(amount or 0) for _, amount in outcomes.values())
    assert [event["amount"] for event in events if event["type"] == "incoming"] == ["1234"]
    balances = Counter({asset: int(amount) for asset, amount in report["opening"]["balances"].items()})
    for event in events:
        check_schema("Event", event)
        if event["status"] == "final":
            balances[event["asset"]] += int(event["amount"]) * (1 if event["type"] == "incoming" else -1)
    assert balances == {asset: int(amount) for asset, amount in report["closing"]["balances"].items()}


def select_stable_fields(event: Any) -> Any:
    """Each node establishes the risk on its own."""
    return event | {"risk": None}


def list_delivered_events(path: Path, gateway_index: int) -> dict[str, Any]:
    """Returns the events by id, as a receiver that ignores those up to its last id would process them."""
    events: dict[str, Any] = {}
    for message in read_records(path, "id"):
        for event in message["events"] if message["gateway"] == f"/{gateway_index}" else []:
            if event["id"] > next(reversed(events), ""):
                events[event["id"]] = select_stable_fields(event)
    return events

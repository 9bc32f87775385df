"""The schema and the metrics that a running node serves."""

import json
import os
import re
import signal

import urllib3
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate

from devnet import ROOT_DIRECTORY, Devnet, create_address, run_command, wait_until


def test_schema_is_valid_and_describes_final_and_pending_responses(devnet: Devnet) -> None:
    url, address = devnet.urls[0], devnet.keys[1].address
    document = urllib3.request("GET", f"{url}/openapi.json").json()
    validate(document)
    options = ["--node", url, "--key", devnet.key_files[1], "--to", create_address(), "--asset", "USD", "--amount", 1]
    final_id = json.loads(run_command("transfer", *options, "--json"))["id"]
    tip_height = urllib3.request("GET", f"{url}/v1/status").json()["tip_height"]
    for route, parameters in [
        ("/v1/consensus", {}),
        ("/v1/network", {}),
        ("/v1/checkpoint", {}),
        ("/v1/transactions/{id}", {"id": final_id}),
        ("/v1/transactions/{id}", {"id": "0" * len(final_id)}),
        ("/v1/transactions/{id}/proof", {"id": final_id}),
        ("/v1/transactions/{id}/content", {"id": final_id}),
        ("/v1/heights?before_timestamp_ms=0", {}),
        ("/v1/accounts/{address}/balances?height=1", {"address": address}),
        ("/v1/accounts/{address}/recent", {"address": address}),
        ("/v1/accounts/{address}", {"address": address}),
        ("/v1/accounts/{address}/history", {"address": address}),
        ("/v1/blocks/{height}", {"height": 1}),
        ("/v1/blocks/{height}", {"height": tip_height - 1}),
    ]:
        operation = document["paths"][route.partition("?")[0]]["get"]
        schema = operation["responses"]["200"]["content"]["application/json"]["schema"]
        validator = Draft202012Validator(schema | {"components": document["components"]})
        validator.validate(urllib3.request("GET", url + route.format(**parameters)).json())


def test_node_exports_every_metric_that_alerts_and_the_guide_name(devnet: Devnet) -> None:
    def fetch_metrics() -> str:
        return urllib3.request("GET", f"{devnet.urls[0]}/metrics").data.decode()

    miner = urllib3.request("GET", f"{devnet.urls[3]}/v1/consensus").json()["miner"]
    os.kill(devnet.nodes[3]["pid"], signal.SIGSTOP)
    try:
        wait_until(lambda: f'nilvara_missing_signer_weight_ratio{{signer="{miner}"}}' in fetch_metrics())
        metrics = fetch_metrics()
    finally:
        os.kill(devnet.nodes[3]["pid"], signal.SIGCONT)
    exported_names = set(re.findall(r"^\w+", metrics, re.MULTILINE))
    for path in ["deploy/alerts.yml", "docs/operations.md"]:
        used_names = set(re.findall(r"\bnilvara_\w+", (ROOT_DIRECTORY / path).read_text()))
        assert used_names and used_names <= exported_names

"""The schema and the metrics that a running node serves."""

import re

import urllib3
from openapi_spec_validator import validate

from devnet import ROOT_DIRECTORY, Devnet


def test_schema_is_valid_openapi(devnet: Devnet) -> None:
    validate(urllib3.request("GET", f"{devnet.urls[0]}/openapi.json").json())


def test_node_exports_every_metric_that_alerts_and_the_guide_name(devnet: Devnet) -> None:
    metrics = urllib3.request("GET", f"{devnet.urls[0]}/metrics").data.decode()
    exported_names = set(re.findall(r"^\w+", metrics, re.MULTILINE))
    for path in ["deploy/alerts.yml", "docs/operations.md"]:
        used_names = set(re.findall(r"\bnilvara_\w+", (ROOT_DIRECTORY / path).read_text()))
        assert used_names and used_names <= exported_names

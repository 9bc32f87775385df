"""A node with default retention on a 4 TB disk that fills, watched by Prometheus with the shipped alert rules."""

import json
import os
import shutil
from contextlib import ExitStack, suppress
from pathlib import Path

import urllib3
from founded_network import fetch_json, reserve_host
from processes import start_process
from volumes import mount_new_volume, requires_root

from devnet import ROOT_DIRECTORY, run_devnet, wait_until
from nilvara import Client, Transfer, Wallet

PROMETHEUS_BINARY = os.environ.get("PROMETHEUS_BINARY", "prometheus")


def fill_disk(filler_file: Path, free_bytes: int) -> None:
    """Extends `filler_file` with unwritten blocks, until at most `free_bytes` are free."""
    with filler_file.open("ab") as filler:
        while (excess_bytes := shutil.disk_usage(filler_file).free - free_bytes) > 0:
            # The extent tree needs space too.
            os.posix_fallocate(filler.fileno(), filler_file.stat().st_size, max(excess_bytes // 2, 4096))


def start_prometheus(stack: ExitStack, directory: Path, node_url: str) -> str:
    config = {
        "global": {"scrape_interval": "2s", "evaluation_interval": "2s"},
        "rule_files": [str(ROOT_DIRECTORY / "deploy/alerts.yml")],
        "scrape_configs": [
            {"job_name": "nilvara", "static_configs": [{"targets": [node_url.removeprefix("http://")]}]}
        ],
    }
    (directory / "prometheus.yml").write_text(json.dumps(config))
    address = f"{reserve_host(stack)}:9090"
    options = [f"--config.file={directory}/prometheus.yml", f"--storage.tsdb.path={directory}/samples"]
    start_process(stack, [PROMETHEUS_BINARY, *options, f"--web.listen-address={address}"])
    return f"http://{address}"


def has_disk_alert(prometheus_url: str) -> bool:
    with suppress(urllib3.exceptions.HTTPError):
        return b"NilvaraLowDiskSpace" in urllib3.request("GET", f"{prometheus_url}/api/v1/alerts", retries=False).data
    return False


@requires_root
def test_filling_disk_raises_an_alert_and_loses_no_history(tmp_path: Path) -> None:
    with ExitStack() as stack:
        volume = tmp_path / "devnet/nodes/0"
        mount_new_volume(stack, tmp_path / "disk.image", 4 * 10**12, volume)
        # These only make blocks eligible for pruning sooner.
        options = ["--set", "storage.segment_bytes=32768", "--parameter", "snapshot_interval=16"]
        devnet = stack.enter_context(run_devnet(tmp_path, 4, "--no-proxy", *options))
        url = devnet.urls[0]
        transfer = Transfer(devnet.keys[1].address, "USD", "1")
        payment = Wallet(Client([url]), devnet.keys[0]).send_transfer(transfer, timeout=180)
        prometheus_url = start_prometheus(stack, tmp_path, url)

        def check_payment_after_snapshots() -> None:
            min_height = fetch_json(devnet.urls[1], "status")["final_height"] + 100
            wait_until(lambda: fetch_json(url, "status").get("final_height", 0) >= min_height, 600)
            assert fetch_json(url, f"transactions/{payment.id}")["status"] == "final"

        fill_disk(volume / "filler", 60 * 10**9)
        check_payment_after_snapshots()
        fill_disk(volume / "filler", 49 * 10**9)
        wait_until(lambda: has_disk_alert(prometheus_url))
        fill_disk(volume / "filler", 64 << 20)
        check_payment_after_snapshots()
        fill_disk(volume / "filler", 2 << 20)
        wait_until(lambda: not fetch_json(url, "status"))
        (volume / "filler").unlink()
        check_payment_after_snapshots()

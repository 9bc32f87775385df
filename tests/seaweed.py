"""Runs SeaweedFS, an S3-compatible server, on loopback. `NILVARA_WEED_BINARY` names its binary."""

import json
import os
import shutil
import subprocess
from contextlib import ExitStack, suppress
from pathlib import Path

import urllib3
from founded_network import reserve_host

from devnet import wait_until

WEED_BINARY = shutil.which(os.environ.get("NILVARA_WEED_BINARY", "weed"))
BUCKET = "history"
OWNER_CREDENTIALS = {"AWS_ACCESS_KEY_ID": "owner", "AWS_SECRET_ACCESS_KEY": "owner-secret"}


class S3Server:
    """Has one bucket, which its owner can write and anyone can read."""

    def __init__(self, stack: ExitStack, directory: Path) -> None:
        assert WEED_BINARY, "install SeaweedFS, or set NILVARA_WEED_BINARY"
        directory.mkdir()
        host = reserve_host(stack)
        self.endpoint, self.filer_url = f"http://{host}:8333", f"http://{host}:8888"
        access_key, secret_key = OWNER_CREDENTIALS.values()
        owner = {"name": "owner", "credentials": [{"accessKey": access_key, "secretKey": secret_key}]}
        identities = [
            owner | {"actions": ["Read", "List", "Write"]},
            {"name": "anonymous", "actions": ["Read", "List"]},
        ]
        (directory / "s3.json").write_text(json.dumps({"identities": identities}))
        options = [
            f"-ip={host}",
            "-dir=.",
            "-s3",
            "-s3.config=s3.json",
            "-s3.port.iceberg=0",
            "-master.telemetry=false",
        ]
        options += ["-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
        options += ["-master.volumeSizeLimitMB=64", "-volume.max=32", "-volume.minFreeSpace=1MiB"]
        log = stack.enter_context((directory / "log").open("w"))
        command = [WEED_BINARY, "server", *options]
        self.process = stack.enter_context(subprocess.Popen(command, cwd=directory, env={}, stdout=log, stderr=log))
        stack.callback(self.process.kill)
        wait_until(self.create_bucket)

    def create_bucket(self) -> bool:
        assert self.process.poll() is None
        with suppress(urllib3.exceptions.HTTPError):
            urllib3.request("PUT", f"{self.filer_url}/buckets/{BUCKET}/probe", body=b"0" * 4096, retries=False)
            return urllib3.request("GET", f"{self.endpoint}/{BUCKET}/probe", retries=False).status == 200
        return False

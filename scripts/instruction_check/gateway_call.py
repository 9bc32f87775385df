"""Runs one call through a new gateway, with the options, the output and the exit codes of the equivalent command."""

import argparse
import json
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import urllib3
from payment_check.chain import derive_payment_id
from promise_check.record import Json


def build_request(options: argparse.Namespace) -> tuple[str, str, Json | None]:
    """Returns the route, the idempotency key and the body."""
    verb, key, amount = options.words[:2][-1], options.idempotency_key, str(100 * int(options.amount or 0))
    if verb == "transfer":
        body = {"recipient": options.to, "asset": options.asset, "amount": amount, "reference": options.reference}
        return "payments", key, body | {name: value for name in ("queue", "hold") if (value := getattr(options, name))}
    if verb == "cancel":
        return f"payments/{key}/cancel", "", None
    if verb == "accept":
        return "acceptances", "", {"offer": json.loads(Path(options.words[2]).read_text()), "is_binding": True}
    body = {"sender": options.sender, "payment_id": derive_payment_id(key), "posted_amount": amount}
    return "decisions", f"{key}-POST-{amount}", body


def get_exit_code(options: argparse.Namespace, view: Json) -> int:
    verb, status, error = options.words[:2][-1], view.get("status"), view.get("error", {})
    if error and not error["retryable"]:
        return 1 if error["code"] == "key_reuse" else 2
    if status == "final" or (status == "queued" and options.hold):
        return int(verb == "cancel")
    # Another client may have made the same decision, or have queued the hold that has since ended.
    if status not in ("rejected", "expired", "cancelled") or verb == "post" or options.hold:
        return 3
    return int(verb != "cancel")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("words", nargs="+")
    for name in ("key", "to", "amount", "asset", "reference", "idempotency-key", "timeout", "node", "queue", "hold"):
        parser.add_argument(f"--{name}")
    for name in ("sender", "binary"):
        parser.add_argument(f"--{name}")
    options = parser.parse_known_args()[0]
    with tempfile.NamedTemporaryFile(dir=".") as token_file:
        Path(token_file.name).write_text("token\n")
        command = ["setpriv", "--pdeathsig", "KILL", options.binary, "gateway", "--key", options.key]
        command += ["--node", options.node, "--token-file", token_file.name, "--listen", "127.0.0.1:0"]
        first_line = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL).stdout.readline()
    if not (address := re.search(r"127[0-9.:]+", first_line.decode())):
        sys.exit(3)
    (route, key, body), end_time = build_request(options), time.monotonic() + float(options.timeout.removesuffix("s"))
    headers = {"authorization": "Bearer token"} | ({"idempotency-key": key} if key else {})
    while True:
        response = urllib3.request(
            "POST", f"http://{address[0]}/v1/{route}?wait=1s", json=body, headers=headers, timeout=30
        )
        exit_code = get_exit_code(options, view := response.json())
        if exit_code != 3 or response.status == 200 or time.monotonic() > end_time:
            break
        time.sleep(0.3)
    print(view, file=sys.stderr)
    print(json.dumps(view | {"id": view.get("transaction_id")}))
    sys.exit(exit_code)


if __name__ == "__main__":
    main()

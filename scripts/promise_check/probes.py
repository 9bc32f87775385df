"""Single requests with a documented result: bad input, safe defaults and offline receipt verification."""

import json
import subprocess
from collections.abc import Iterator
from contextlib import suppress
from dataclasses import replace
from pathlib import Path
from typing import Any

from nilvara import InvalidInputError, Offer, SecretKey, Transfer, TrustAnchor, VerificationError, verify_receipt
from nilvara._batch import is_batch_id

from .brokers import Brokers
from .network import HTTP_POOL, Network, wait_until
from .record import Json, Record, Recorder


def send_bad_input(brokers: Brokers) -> None:
    network, json_type = brokers.network, {"Content-Type": "application/json"}

    def send_request(name: str, expected: int, route: str, body: str | None = None, **headers: str) -> None:
        method, url = "GET" if body is None else "POST", f"{network.urls[0]}/v1/{route}"
        response = HTTP_POOL.request(method, url, body=body, headers=json_type | headers)
        message = response.json().get("error", {}).get("message")
        brokers.recorder.write_entry("bad_input", name=name, expected=expected, actual=response.status, message=message)

    transfer = Transfer(brokers.recipient, "USD", 1, "never sent")
    [valid] = brokers.create_wallet(brokers.keys["sdk"], 0, 30_000).sign_transfers([transfer])
    [unfunded] = brokers.create_wallet(SecretKey(bytes(range(32))), 0, 0).sign_transfers([transfer])
    offer = Offer.from_json((network.directory / "offer-0.json").read_text(), network.genesis)
    for name, expected, text in [
        ("not hexadecimal", 400, "zz"),
        ("truncated transaction", 400, valid.to_hex()[:-2]),
        ("trailing byte", 400, valid.to_hex() + "00"),
        ("altered reference", 400, valid.encoding.replace(b"never", b"Never").hex()),
        ("unfunded fee", 402, unfunded.to_hex()),
        ("offer replayed with another id", 400, brokers.sign_acceptance(replace(offer, payment_id="0" * 32)).to_hex()),
        ("offer replayed with another nonce", 400, brokers.sign_acceptance(replace(offer, nonce=0)).to_hex()),
        ("offer with an altered height", 400, brokers.sign_acceptance(replace(offer, checked_height=1)).to_hex()),
    ]:
        send_request(name, expected, "transactions", json.dumps({"transaction": text}))
    for name, body in [
        ("empty body", ""),
        ("empty batch", '{"transactions": []}'),
        ("wrong field type", '{"transaction": 7}'),
        ("deep nesting", "[" * 100_000),
        ("batch above the limit", json.dumps({"transactions": [valid.to_hex()] * 4097})),
    ]:
        send_request(name, 413 if name == "batch above the limit" else 400, "transactions", body)
    send_request("wrong media type", 415, "transactions", "{}", **{"Content-Type": "text/plain"})
    send_request("foreign Host header", 403, "status", Host="other.example")
    send_request("wrong method", 405, "status", "{}")
    final_id = next(id for id in brokers.transaction_ids if not is_batch_id(id))
    tag = network.genesis.network_id[:4].hex()
    for digit_index in (0, 47, 111):
        digit = f"{int(final_id[digit_index], 16) ^ 1:x}"
        send_request("mistyped id", 400, f"transactions/{final_id[:digit_index]}{digit}{final_id[digit_index + 1 :]}")
    invalid_cursors = ["2-0", f"2-0-{int(tag, 16) ^ 1:08x}", f"9999999-0-{tag}"]
    for expected, route in [
        (400, "transactions/00"),
        (400, f"transactions/{valid.id}?wait=soon"),
        (400, f"transactions/{valid.id}?max_risk=NaN"),
        (400, f"transactions/{valid.id}?max_risk=-1"),
        (400, f"transactions/{valid.id}?unknown=1"),
        (400, f"accounts/{brokers.recipient[:-1]}"),
        (400, "events?cursor=x"),
        *((400, f"accounts/{brokers.recipient}/history?cursor={cursor}") for cursor in invalid_cursors),
        (400, "blocks/-1"),
        (404, f"blocks/{2**64 - 1}"),
        (404, f"epochs/{2**64 - 1}/proof"),
        (404, "missing"),
    ]:
        send_request(route, expected, route)


def probe_defaults(brokers: Brokers) -> None:
    network, key_file = brokers.network, brokers.network.directory / "default.key"

    def record_default(name: str, expected: object, actual: object) -> None:
        brokers.recorder.write_entry("default", name=name, expected=expected, actual=actual)

    network.run_command("key", "generate", key_file).check_returncode()
    for path in network.directory.rglob("*.key"):
        record_default(f"mode of {path}", "600", f"{path.stat().st_mode & 0o777:o}")
    content = key_file.read_text()
    exit_code = network.run_command("key", "generate", key_file).returncode
    record_default("key generate keeps an existing file", [1, True], [exit_code, key_file.read_text() == content])

    # The node has no peers, and the listening addresses come from the kernel, so nothing connects to the default port.
    config_file = network.directory / "default.toml"
    config_file.write_text(
        'genesis_file = "devnet/genesis.json"\nkey_file = "default.key"\ndata_directory = "default-data"\n'
        'hash_rate = 0\n[network]\nlisten_address = "127.0.0.1:0"\n'
    )
    node = network.start_command("default.log", "node", "--config", config_file)
    wait_until(lambda: _list_api_listeners(node.pid), 30)
    record_default("default API address", ["127.0.0.1:7420"], _list_api_listeners(node.pid))
    node.terminate()
    node.wait()

    key_file.chmod(0o644)
    process = network.run_command("node", "--config", config_file, timeout=30)
    record_default("a node refuses a readable key", [1, True], [process.returncode, "600" in process.stderr])
    key = None
    with suppress(InvalidInputError):
        key = SecretKey.from_file(key_file)
    record_default("the SDK refuses a readable key", None, key)


def _list_api_listeners(pid: int) -> list[str]:
    lines = subprocess.check_output(["ss", "-Hltnp", "sport = 7420"], text=True).splitlines()
    return [line.split()[3] for line in lines if f"pid={pid}," in line]


def verify_receipts(network: Network, recorder: Recorder, record: Record) -> None:
    """Verifies every receipt, and each alteration of the last one of a transfer and of an exchange."""
    kinds = {entry["id"]: entry["kind"] for entry in record["signed"]}
    for receipt in record["receipt"]:
        recorder.write_entry("verification", id=receipt["id"], **_verify_file(network, Path(receipt["file"]), receipt))
    altered_file = network.directory / "altered-receipt.json"
    samples = {(kinds[receipt["id"]], bool(receipt["checkpoint_file"])): receipt for receipt in record["receipt"]}
    for receipt in samples.values():
        for change, document in _alter_fields(json.loads(Path(receipt["file"]).read_text())):
            altered_file.write_text(json.dumps(document))
            recorder.write_entry("alteration", change=change, **_verify_file(network, altered_file, receipt))


def _verify_file(network: Network, path: Path, receipt: Json) -> Json:
    if checkpoint_file := receipt["checkpoint_file"]:
        anchor, options = TrustAnchor.from_json(Path(checkpoint_file).read_text()), ["--checkpoint", checkpoint_file]
    else:
        anchor, options = TrustAnchor.from_genesis(network.genesis), ["--genesis", network.genesis_file]
    # Every file is serialized again, so that an alteration cannot fail merely because of its formatting.
    path.write_text(json.dumps(json.loads(path.read_text())))
    proven = None
    with suppress(VerificationError):
        summary = verify_receipt(path.read_text(), anchor)
        legs = [[leg.sender, leg.recipient, leg.asset, leg.amount, leg.reference] for leg in summary.transfers]
        proven = [summary.transaction_id, summary.height, summary.block_hash, legs]
    return {"sdk_summary": proven, "exit_code": network.run_command("receipt", "verify", path, *options).returncode}


def _alter_fields(value: Any) -> Iterator[tuple[str, Any]]:
    """Yields a description and a copy of `value` for each changed, removed, added or repeated field."""
    if isinstance(value, dict):
        yield " with an added field", value | {"added": 1}
        for name, field in value.items():
            yield f" without {name}", {key: value[key] for key in value if key != name}
            yield from ((f".{name}{change}", value | {name: altered}) for change, altered in _alter_fields(field))
    elif isinstance(value, list):
        for index, item in enumerate(value):
            yield f" without [{index}]", value[:index] + value[index + 1 :]
            yield f" with [{index}] repeated", value[: index + 1] + value[index:]
            for change, altered in _alter_fields(item):
                yield f"[{index}]{change}", [*value[:index], altered, *value[index + 1 :]]
    elif isinstance(value, str):
        for index in sorted({0, len(value) // 2, len(value) - 1}):
            yield f" at character {index}", value[:index] + ("2" if value[index] == "1" else "1") + value[index + 1 :]
    else:
        yield " changed", value * 2 or 1

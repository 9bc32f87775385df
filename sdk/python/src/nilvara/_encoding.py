"""Borsh encoding, domain-separated hashes, and the strict JSON of files that brokers exchange."""

import hashlib
import json
import struct
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from enum import IntEnum
from typing import Any, TypeVar

from .errors import InvalidInputError, NilvaraError

T = TypeVar("T")
Json = dict[str, Any]

FORMAT_VERSION = 1
MAX_U64 = 2**64 - 1
MAX_FILE_BYTES = 256 << 20


class Domain(IntEnum):
    GENESIS = 1
    BLOCK_HEADER = 4
    BLOCK_BODY = 5
    STATEMENT = 7
    SIGNER_TABLE = 9
    CHAIN_STATE = 10
    TRANSACTION_BODY = 11
    TRANSACTION_SIGNATURE = 12
    TRANSACTION_WITNESS = 13
    LANE = 14
    EXCHANGE_AUTHORIZATION = 15
    MERKLE_NODE = 16
    REJECTIONS = 17
    BULK_PAYMENT_LANE = 40
    IDEMPOTENCY_KEY = 42
    TRANSACTION_APPROVAL = 50
    EXCHANGE_APPROVAL = 51
    BATCH = 60
    BATCH_SENDER = 61
    BATCH_FEE_PAYER = 62
    PAYMENT_CONTENT = 63
    PAYMENT_ROW = 65
    BATCH_TAKER = 66
    RECOVERY_PROPOSAL = 71
    RECOVERED_BOUNDARY = 72
    RESOLUTION_WITNESS = 80


def compute_hash(domain: Domain, data: bytes) -> bytes:
    return hashlib.sha256(domain.to_bytes() + data).digest()


def encode_string(text: str) -> bytes:
    data = text.encode()
    return len(data).to_bytes(4, "little") + data


def encode_list(items: Sequence[bytes]) -> bytes:
    return len(items).to_bytes(4, "little") + b"".join(items)


def encode_option(value: bytes | None) -> bytes:
    return b"\0" if value is None else b"\1" + value


class Reader:
    """Decodes Borsh values in order."""

    def __init__(self, data: bytes) -> None:
        self.data = data
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        start_offset, self.offset = self.offset, self.offset + length
        if self.offset > len(self.data):
            raise InvalidInputError(f"the encoding has {len(self.data)} bytes, expected at least {self.offset}")
        return self.data[start_offset : self.offset]

    def get_bytes_since(self, start_offset: int) -> bytes:
        return self.data[start_offset : self.offset]

    def read_integer(self, byte_count: int) -> int:
        return int.from_bytes(self.read_bytes(byte_count), "little")

    def read_fields(self, layout: struct.Struct) -> tuple[Any, ...]:
        return layout.unpack(self.read_bytes(layout.size))

    def read_records(self, layout: struct.Struct) -> list[tuple[Any, ...]]:
        return list(layout.iter_unpack(self.read_bytes(self.read_integer(4) * layout.size)))

    def read_string(self) -> str:
        return self.read_bytes(self.read_integer(4)).decode()

    def read_bool(self) -> bool:
        if (value := self.read_integer(1)) > 1:
            raise InvalidInputError(f"a boolean or an option tag is {value}, expected 0 or 1")
        return bool(value)

    def read_optional_hash(self) -> bytes | None:
        return self.read_bytes(32) if self.read_integer(1) else None


def decode_hex(text: str, read_value: Callable[[Reader], T]) -> T:
    """Decodes exactly one value from lowercase hexadecimal digits."""
    reader = Reader(bytes.fromhex(text))
    value = read_value(reader)
    if reader.get_bytes_since(0).hex() != text:
        raise InvalidInputError("an encoded value has trailing bytes, or is not in lowercase hexadecimal digits")
    return value


@contextmanager
def convert_errors(name: str, error_type: type[NilvaraError] = InvalidInputError) -> Iterator[None]:
    """Reports any malformed part of the document `name` as `error_type`."""
    try:
        yield
    except KeyError as error:
        raise error_type(f"invalid {name}: the field {error} is missing") from error
    except (ValueError, TypeError, AttributeError, OverflowError, RecursionError, struct.error) as error:
        raise error_type(f"invalid {name}: {error!s:.400}") from error


def check_version(document: Json, versions: tuple[int, ...]) -> None:
    if document["version"] not in versions:
        raise InvalidInputError(f"version is {document['version']}, expected {' or '.join(map(str, versions))}")


def parse_versioned_json(text: str | bytes, versions: tuple[int, ...] = (FORMAT_VERSION,)) -> Json:
    if len(text) > MAX_FILE_BYTES:
        raise InvalidInputError(f"the file exceeds the limit of {MAX_FILE_BYTES} bytes")
    text = text if isinstance(text, str) else text.decode()
    document: Json = json.loads(text.removeprefix("\ufeff"), object_pairs_hook=_build_object)
    if not isinstance(document, dict):
        raise InvalidInputError("expected a JSON object")
    check_version(document, versions)
    return document


def format_json(document: Json) -> str:
    return json.dumps(document, indent=2) + "\n"


def is_same_json(left: Any, right: Any) -> bool:
    """Unlike `==`, distinguishes 1, 1.0 and true."""
    return json.dumps(left, sort_keys=True) == json.dumps(right, sort_keys=True)


def _build_object(pairs: list[tuple[str, Any]]) -> Json:
    fields = dict(pairs)
    if len(fields) != len(pairs):
        raise InvalidInputError("an object has a duplicate field")
    return fields

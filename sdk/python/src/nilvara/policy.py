"""Which keys control an account, and their signatures."""

from collections.abc import Collection, Sequence
from typing import NamedTuple, Self

from ._address import format_address, parse_recipient
from ._encoding import Json, Reader, encode_list
from ._signatures import is_valid_signature
from .errors import InvalidInputError, verify_condition

MAX_POLICY_KEYS = 10
SIGNATURE_LENGTH = 64

# Signatures on one message, by public key.
Approvals = dict[bytes, bytes]


class SigningPolicy(NamedTuple):
    """Any `threshold` of `keys`, which are public keys in address form, can sign for an account."""

    threshold: int
    keys: Sequence[str]

    @classmethod
    def from_json(cls, view: Json) -> Self:
        return cls(view["threshold"], view["keys"])

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        threshold, key_count = reader.read_integer(1), reader.read_integer(4)
        return cls(threshold, [format_address(reader.read_bytes(32)) for _ in range(key_count)])

    def to_bytes(self) -> bytes:
        keys = sorted(set(map(parse_recipient, self.keys)))
        if not 1 <= len(keys) == len(self.keys) <= MAX_POLICY_KEYS:
            raise InvalidInputError(f"keys has {len(self.keys)} entries, expected 1 to {MAX_POLICY_KEYS} distinct keys")
        if not 1 <= self.threshold <= len(keys):
            raise InvalidInputError(f"threshold is {self.threshold}, expected 1 to the key count of {len(keys)}")
        return bytes([self.threshold]) + encode_list(keys)

    def is_satisfied_by(self, signers: Collection[str]) -> bool:
        return len(set(signers)) >= self.threshold and set(signers) <= set(self.keys)


def encode_approvals(approvals: Approvals) -> bytes:
    return encode_list(sorted(key + signature for key, signature in approvals.items()))


def read_approvals(reader: Reader) -> Approvals:
    start_offset, key_count = reader.offset, reader.read_integer(4)
    verify_condition(key_count <= MAX_POLICY_KEYS, f"key_count is {key_count}, the limit is {MAX_POLICY_KEYS}")
    approvals = {reader.read_bytes(32): reader.read_bytes(SIGNATURE_LENGTH) for _ in range(key_count)}
    is_canonical = encode_approvals(approvals) == reader.get_bytes_since(start_offset)
    verify_condition(is_canonical, "keys must be distinct and in ascending order")
    return approvals


def verify_approvals(approvals: Approvals, message: bytes, party: str) -> None:
    is_valid = all(is_valid_signature(key, message, signature) for key, signature in approvals.items())
    verify_condition(bool(approvals) and is_valid, f"the {party}'s signature is invalid for this network")

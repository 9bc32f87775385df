"""The operation with which a sender's processes keep each other from repeating a payment."""

import struct
from collections.abc import Sequence
from typing import NamedTuple, Self

from ._encoding import Reader, encode_list
from .errors import verify_condition

GUARD_TAG = b"\5"
NO_LINK, FIRST_LINK, LINK_AFTER_TAG = b"\0", b"\1", b"\2"
DIGEST_PREFIX_LENGTH = 8
# read_height, owner
HEADER_LAYOUT = struct.Struct("<QI")


class Guard(NamedTuple):
    """Rejects its transaction if a conflicting lock has settled above `read_height`, or if the encoded `link` fails."""

    read_height: int
    locks: Sequence[int]
    link: bytes = NO_LINK
    owner: int = 0

    @classmethod
    def from_reader(cls, reader: Reader) -> Self:
        read_height, owner = reader.read_fields(HEADER_LAYOUT)
        locks, link = [reader.read_integer(2) for _ in range(reader.read_integer(4))], reader.read_bytes(1)
        verify_condition(link <= LINK_AFTER_TAG, f"link tag is {link[0]}, expected 0 to 2")
        if link == LINK_AFTER_TAG:
            link += reader.read_bytes(DIGEST_PREFIX_LENGTH)
        return cls(read_height, locks, link, owner)

    def to_operation(self) -> bytes:
        locks = encode_list([lock.to_bytes(2, "little") for lock in self.locks])
        return GUARD_TAG + HEADER_LAYOUT.pack(self.read_height, self.owner) + locks + self.link


def encode_link(predecessor_id: str) -> bytes:
    return LINK_AFTER_TAG + bytes.fromhex(predecessor_id[-64:])[:DIGEST_PREFIX_LENGTH][::-1]

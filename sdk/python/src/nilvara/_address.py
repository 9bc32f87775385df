"""Addresses: 32-byte public keys in bech32m (BIP 350) with the prefix `nv`."""

import re
from functools import lru_cache, reduce
from itertools import accumulate
from operator import xor

from nacl.bindings import crypto_core_ed25519_add
from nacl.exceptions import CryptoError

from .errors import InvalidInputError

ALPHABET = "qpzry9x8gf2tvdw0s3jn54khce6mua7l"
ADDRESS_PATTERN = re.compile(f"nv1[{ALPHABET}]{{58}}|NV1[{ALPHABET.upper()}]{{58}}")
TO_BASE32_DIGITS = bytes.maketrans(ALPHABET.encode(), b"0123456789abcdefghijklmnopqrstuv")
TO_VALUES = bytes.maketrans(ALPHABET.encode(), bytes(range(32)))
FROM_VALUES = bytes.maketrans(bytes(range(32)), ALPHABET.encode())
EXPANDED_PREFIX = bytes([3, 3, 0, 14, 22])
BECH32M_CONSTANT = 0x2BC830A3
GENERATORS = (0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)
REMAINDERS = [reduce(xor, (GENERATORS[bit] for bit in range(5) if value >> bit & 1), 0) for value in range(32)]
IDENTITY_POINT = (1).to_bytes(32, "little")
ORDER_8_POINT = bytes.fromhex("26e8958fc2b227b045c3f489f2ef98f0d5dfac05d3c63339b13802886d53fc05")
SMALL_ORDER_POINTS = frozenset(accumulate([ORDER_8_POINT] * 8, crypto_core_ed25519_add))


def _compute_checksum(values: bytes) -> int:
    checksum = 1
    for value in EXPANDED_PREFIX + values:
        checksum = (checksum & 0x1FFFFFF) << 5 ^ value ^ REMAINDERS[checksum >> 25]
    return checksum ^ BECH32M_CONSTANT


def _split_values(number: int, value_count: int) -> bytes:
    return bytes(number >> 5 * index & 31 for index in reversed(range(value_count)))


def format_address(public_key: bytes) -> str:
    values = _split_values(int.from_bytes(public_key) << 4, 52)
    values += _split_values(_compute_checksum(values + bytes(6)), 6)
    return "nv1" + values.translate(FROM_VALUES).decode()


@lru_cache(maxsize=1 << 14)
def parse_address(address: str) -> bytes:
    if not ADDRESS_PATTERN.fullmatch(address):
        raise InvalidInputError(f"address is {address!r:.100}, expected nv1 followed by 58 bech32 characters")
    characters = address[3:].lower().encode()
    padded_key = int(characters[:52].translate(TO_BASE32_DIGITS), 32)
    if _compute_checksum(characters.translate(TO_VALUES)) or padded_key & 15:
        raise InvalidInputError(f"address {address!r} has an invalid checksum or padding")
    return (padded_key >> 4).to_bytes(32)


@lru_cache(maxsize=1 << 14)
def parse_recipient(address: str) -> bytes:
    """Like `parse_address`, and refuses an address from which nobody or everybody can spend."""
    public_key = parse_address(address)
    try:
        canonical_key = crypto_core_ed25519_add(public_key, IDENTITY_POINT)
    except CryptoError:
        message = f"address {address} is not a point on the Ed25519 curve, so no key can spend from it"
        raise InvalidInputError(message) from None
    if canonical_key in SMALL_ORDER_POINTS:
        raise InvalidInputError(f"address {address} is a point of small order, so anyone can spend from it")
    if canonical_key != public_key:
        raise InvalidInputError(f"address {address} is not the canonical encoding of a point")
    return public_key

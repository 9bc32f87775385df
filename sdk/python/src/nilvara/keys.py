"""Signing keys."""

import os
from typing import Self

from nacl.signing import SigningKey

from ._address import format_address
from ._encoding import convert_errors, parse_versioned_json
from .errors import InvalidInputError


class SecretKey:
    """An Ed25519 key, from a 32-byte seed. Its `repr` shows only the address."""

    def __init__(self, seed: bytes) -> None:
        self._key = SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)
        self.address = format_address(self.public_key)

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a file from `nilvara key generate`, and refuses one that other users can access."""
        with open(path, "rb") as file, convert_errors(f"key file {path}"):
            mode = os.fstat(file.fileno()).st_mode & 0o777
            if os.name == "posix" and mode & 0o077:
                raise InvalidInputError(f"mode is {mode:o}, so other users can access it; run chmod 600 on it")
            document = parse_versioned_json(file.read())
            key = cls(bytes.fromhex(document["seed"]))
            if key.address != document["address"]:
                raise InvalidInputError("address does not match seed")
            return key

    def sign_message(self, message: bytes) -> bytes:
        return self._key.sign(message).signature

    def __repr__(self) -> str:
        return f"SecretKey(address={self.address!r})"

"""Signing keys."""

import os
from typing import Self

from nacl.signing import SigningKey

from ._address import format_address, parse_address
from ._encoding import convert_errors, parse_versioned_json
from .errors import InvalidInputError


class SecretKey:
    """An Ed25519 key, from a 32-byte seed. Its `repr` shows only the address.

    `signer` is its public key in address form. `address` is the account that it signs for, by default the same.
    """

    def __init__(self, seed: bytes, address: str | None = None) -> None:
        self._key = SigningKey(seed)
        self.public_key = bytes(self._key.verify_key)
        self.account_key = self.public_key if address is None else parse_address(address)
        self.signer, self.address = format_address(self.public_key), format_address(self.account_key)

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        """Reads a file from `nilvara key`, and refuses one that other users can access."""
        with open(path, "rb") as file, convert_errors(f"key file {path}"):
            mode = os.fstat(file.fileno()).st_mode & 0o777
            if os.name == "posix" and mode & 0o077:
                raise InvalidInputError(f"mode is {mode:o}, so other users can access it; run chmod 600 on it")
            document = parse_versioned_json(file.read())
            key = cls(bytes.fromhex(document["seed"]), document["address"])
            if key.signer != document.get("public_key", document["address"]):
                raise InvalidInputError("address does not match seed")
            return key

    def with_address(self, address: str) -> Self:
        """Returns this key for the account at `address`, whose signing policy must list `signer`."""
        return type(self)(bytes(self._key), address)

    def sign_message(self, message: bytes) -> bytes:
        return self._key.sign(message).signature

    def __repr__(self) -> str:
        return f"SecretKey(address={self.address!r})"

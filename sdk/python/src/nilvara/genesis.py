"""The definition of a network, and exact conversions of amounts."""

import os
import re
import struct
from dataclasses import dataclass
from decimal import Decimal
from pathlib import Path
from typing import Self

from ._address import format_address, parse_address
from ._encoding import (
    MAX_U64,
    Domain,
    Json,
    Reader,
    check_version,
    compute_hash,
    convert_errors,
    encode_list,
    encode_string,
    parse_versioned_json,
)
from .errors import InvalidInputError, verify_condition

# Always in major units: 12, "12.00" and Decimal("12") are all twelve dollars.
Amount = Decimal | str | int

ISSUED_ASSET_ID, ISSUED_ASSET_TAG = 0xFFFF, b"\xff\xff"
ISSUED_DECIMALS = 6
MAX_CODE_BYTES = 12
CODE_PATTERN = re.compile(f"[A-Za-z][A-Za-z0-9]{{0,{MAX_CODE_BYTES - 1}}}")
MAX_AMOUNT_DIGITS = 100
AMOUNT_PATTERN = re.compile(rf"([0-9]{{1,{MAX_AMOUNT_DIGITS}}})(?:\.([0-9]+))?")
# The `struct` code of each consensus parameter, in the order of the canonical encoding, and its genesis versions.
PARAMETER_CODES = {
    "votes_per_block": ("I", {1, 2}),
    "block_interval_ms": ("Q", {1, 2}),
    "delay_bound_ms": ("Q", {1, 2}),
    "attacker_share": ("d", {1, 2}),
    "risk_bound": ("d", {1, 2}),
    "vote_theta": ("d", {2}),
    "start_theta": ("d", {1}),
    "margin_theta": ("d", {1}),
    "initial_vote_work": ("Q", {1, 2}),
    "leader_timeout_ms": ("Q", {1}),
    "holdout_ms": ("Q", {1}),
    "late_vote_heights": ("Q", {1, 2}),
    "stall_heights": ("Q", {1}),
    "stall_timeout_ms": ("Q", {1}),
    "epoch_length": ("Q", {1, 2}),
    "window_epochs": ("Q", {1, 2}),
    "snapshot_interval": ("Q", {1, 2}),
    "max_payload_bytes": ("Q", {1, 2}),
}
GENESIS_VERSIONS = (1, 2)


@dataclass(frozen=True, slots=True)
class Currency:
    asset_id: int
    code: str
    decimals: int

    @classmethod
    def from_name(cls, name: str) -> Self:
        """Returns the issued currency `CODE:ISSUER`, whose `code` is that whole name."""
        code, separator, issuer = name.partition(":")
        if not (separator and CODE_PATTERN.fullmatch(code)):
            expected = f"CODE:ISSUER_ADDRESS with 1 to {MAX_CODE_BYTES} ASCII letters or digits, starting with a letter"
            raise InvalidInputError(f"currency is {name!r:.100}, expected {expected}")
        parse_address(issuer)
        return cls(ISSUED_ASSET_ID, f"{code.upper()}:{issuer.lower()}", ISSUED_DECIMALS)

    def to_bytes(self) -> bytes:
        if self.asset_id != ISSUED_ASSET_ID:
            return self.asset_id.to_bytes(2, "little")
        code, issuer = self.code.split(":")
        return ISSUED_ASSET_TAG + code.encode().ljust(MAX_CODE_BYTES, b"\0") + parse_address(issuer)

    def to_minor_units(self, amount: Amount) -> int:
        """Converts a positive amount. Never rounds, and refuses a float, which may already be rounded."""
        if isinstance(amount, bool) or not isinstance(amount, Amount):
            raise TypeError(f"amount is the {type(amount).__name__} {amount!r}, expected a Decimal, str or int")
        if not isinstance(amount, str):
            number = Decimal(amount)
            amount = format(number, "f" if abs(number.adjusted()) < MAX_AMOUNT_DIGITS else "e")
        match = AMOUNT_PATTERN.fullmatch(amount)
        if not match:
            raise InvalidInputError(f"amount is {amount!r:.100}, expected digits with an optional decimal point")
        fraction = (match[2] or "").rstrip("0")
        if len(fraction) > self.decimals:
            raise InvalidInputError(f"amount {amount:.100} has more than the {self.decimals} decimals of {self.code}")
        minor_units = int(match[1] + fraction.ljust(self.decimals, "0"))
        if not 0 < minor_units <= MAX_U64:
            smallest, largest = self.to_major_units(1), self.to_major_units(MAX_U64)
            raise InvalidInputError(f"amount is {amount:.100}, expected {smallest:f} to {largest:f} {self.code}")
        return minor_units

    def to_major_units(self, minor_units: int | str) -> Decimal:
        """Exact under any decimal context."""
        return Decimal(f"{minor_units}E-{self.decimals}")


class Genesis:
    """The content of a genesis file. `network_id` is computed from it, and every signature covers that id."""

    def __init__(self, document: Json) -> None:
        self.document = document
        self.name: str = document["name"]
        # Whether an earlier release has founded this network to replace another.
        self.is_successor = bool(re.search(r" after [0-9a-f]{64}\Z", self.name))
        self.parameters: Json = document["parameters"]
        check_version(document, GENESIS_VERSIONS)
        codes = {name: code for name, (code, versions) in PARAMETER_CODES.items() if document["version"] in versions}
        if unknown_names := self.parameters.keys() - codes.keys():
            raise InvalidInputError(f"this SDK does not know the parameters {sorted(unknown_names)}")
        self.operation_fee: int = document["operation_fee"]
        self.currencies = [Currency(index, **fields) for index, fields in enumerate(document["currencies"])]
        self.founders = [(parse_address(founder["key"]), founder["weight"]) for founder in document["founders"]]
        self._currencies_by_code = {currency.code.upper(): currency for currency in self.currencies}
        fields = [
            struct.pack("<I", document["version"]),
            encode_string(self.name),
            struct.pack("<Q", document["timestamp_ms"]),
            *(struct.pack(f"<{code}", self.parameters[name]) for name, code in codes.items()),
            encode_list([encode_string(currency.code) + bytes([currency.decimals]) for currency in self.currencies]),
            struct.pack("<QQ", self.operation_fee, document["vote_reward"]),
            encode_list([struct.pack("<32sQ", *founder) for founder in self.founders]),
            bytes.fromhex(document["opening_balances_hash"]),
        ]
        if (account_capacity := document.get("account_capacity")) is not None:
            fields.append(struct.pack("<I", account_capacity))
        if (target_rate := document.get("target_rate")) is not None:
            fields.append(struct.pack("<Q", target_rate))
        self.network_id = compute_hash(Domain.GENESIS, b"".join(fields))

    def get_risk_bound(self, block_version: int) -> float:
        """Returns the bound in force. An upgraded network of the default profile has another one than its file."""
        return (
            1e-9 if block_version >= 3 and self._has_first_default_profile() else float(self.parameters["risk_bound"])
        )

    def get_votes_per_block(self) -> int:
        """Returns the value for blocks of version 3."""
        return 128 if self._has_first_default_profile() else int(self.parameters["votes_per_block"])

    def get_block_interval_ms(self) -> int:
        """Returns the value for blocks of version 3."""
        return 250 if self._has_first_default_profile() else int(self.parameters["block_interval_ms"])

    def _has_first_default_profile(self) -> bool:
        profile = self.document["version"], self.parameters["votes_per_block"], self.parameters["block_interval_ms"]
        return profile == (1, 512, 1000)

    @classmethod
    def from_file(cls, path: str | os.PathLike[str]) -> Self:
        with convert_errors(f"genesis file {path}"):
            return cls(parse_versioned_json(Path(path).read_bytes(), GENESIS_VERSIONS))

    def verify_network_id(self, network_id: str) -> None:
        expected = self.network_id.hex()
        verify_condition(network_id == expected, f"network_id is {network_id}, expected {expected}")

    def get_currency(self, code: str) -> Currency:
        """`code` is of this genesis, or is `CODE:ISSUER`. It may have any letter case."""
        if currency := self._currencies_by_code.get(str(code).upper()):
            return currency
        if ":" in str(code):
            return Currency.from_name(code)
        raise InvalidInputError(f"asset is {code!r}, expected one of {', '.join(self._currencies_by_code):.200}")

    def read_currency(self, reader: Reader) -> Currency:
        asset_id = reader.read_integer(2)
        if asset_id == ISSUED_ASSET_ID:
            code = reader.read_bytes(MAX_CODE_BYTES).rstrip(b"\0").decode()
            return Currency.from_name(f"{code}:{format_address(reader.read_bytes(32))}")
        if asset_id >= len(self.currencies):
            raise InvalidInputError(f"asset {asset_id} is not defined in this network")
        return self.currencies[asset_id]

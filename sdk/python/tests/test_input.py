"""Amounts and key files."""

import json
from decimal import Decimal, localcontext
from pathlib import Path
from typing import Any

import pytest

from devnet import LARGE_AMOUNT
from nilvara import Currency, InvalidInputError, SecretKey

USD = Currency(1, "USD", 2)


def test_amounts_are_exact_under_any_decimal_context() -> None:
    with localcontext(prec=3):
        assert USD.to_minor_units(LARGE_AMOUNT) == USD.to_minor_units(Decimal(LARGE_AMOUNT)) == 2**53 + 1
        assert str(USD.to_major_units(2**53 + 1)) == LARGE_AMOUNT
        assert USD.to_minor_units(2**53 + 1) == (2**53 + 1) * 100
        assert USD.to_minor_units(Decimal("1.2E+3")) == USD.to_minor_units("1200.000") == 120_000


@pytest.mark.parametrize("amount", [1.0, True, None])
def test_other_amount_types_are_refused(amount: Any) -> None:
    with pytest.raises(TypeError, match="expected a Decimal, str or int"):
        USD.to_minor_units(amount)


@pytest.mark.parametrize(
    "amount",
    [0, -1, 2**64, "", "1,234", "1e3", "0.001", "1_0", "1\n", "\u0661", Decimal("NaN"), Decimal("1E+99999999")],
)
def test_invalid_amounts_are_refused(amount: Any) -> None:
    with pytest.raises(InvalidInputError, match="amount"):
        USD.to_minor_units(amount)


def test_key_file_must_be_private(vectors: Any, tmp_path: Path) -> None:
    path = tmp_path / "account.key"
    path.write_text(json.dumps({"version": 1, "address": vectors["address"], "seed": vectors["seed"]}), "utf-8-sig")
    path.chmod(0o600)
    assert repr(SecretKey.from_file(path)) == f"SecretKey(address='{vectors['address']}')"
    path.chmod(0o640)
    with pytest.raises(InvalidInputError, match="chmod 600"):
        SecretKey.from_file(path)

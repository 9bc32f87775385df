"""Amounts, key files and node URLs."""

import json
import random
from decimal import Decimal, localcontext
from pathlib import Path
from typing import Any

import pytest

from devnet import LARGE_AMOUNT
from nilvara import Client, Currency, InvalidInputError, SecretKey
from nilvara._address import SMALL_ORDER_POINTS, format_address, parse_recipient
from nilvara._http import split_credentials
from nilvara._signatures import PRIME, decode_point, multiply_point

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


def test_credentials_move_from_the_url_to_a_header() -> None:
    expected_headers = {"Authorization": "Basic YnJva2VyOnNlY3JldC9AMQ=="}
    assert split_credentials("https://broker:secret%2F%401@[::1]:1/api/") == ("https://[::1]:1/api", expected_headers)


@pytest.mark.parametrize("url", ["https://127.0.0.1:1/secret@127.0.0.1", "https://127.0.0.1:secret", "a:secret@b"])
def test_malformed_urls_are_refused_without_their_password(url: str) -> None:
    with pytest.raises(InvalidInputError, match="invalid node URL") as error:
        Client([url])
    assert "secret" not in str(error.value)


def test_recipient_check_agrees_with_the_curve_arithmetic() -> None:
    generator, small_order_count = random.Random(1), 0
    coordinates = {*range(40), *range(PRIME - 20, 1 << 255), *(generator.getrandbits(255) for _ in range(200))}
    coordinates |= {int.from_bytes(point, "little") % (1 << 255) for point in SMALL_ORDER_POINTS}
    for y, sign in ((y, sign) for y in coordinates for sign in (0, 1 << 255)):
        key = (y + sign).to_bytes(32, "little")
        point = decode_point(key)
        is_small_order = point is not None and multiply_point(point, 8)[0] == 0
        small_order_count += is_small_order
        if point and not is_small_order and y < PRIME:
            assert parse_recipient(format_address(key)) == key
            continue
        expected_cause = "small order" if is_small_order else "canonical" if point else "not a point"
        with pytest.raises(InvalidInputError, match=expected_cause):
            parse_recipient(format_address(key))
    assert small_order_count == 14

"""The two identities of a payment, which fix its lane and its locks.

Both are a stored format, which the Rust SDK shares: clients that differ in them can make one payment twice.
"""

import re
import unicodedata
from collections.abc import Iterable

from ._address import parse_address
from ._encoding import Domain, compute_hash, encode_string
from ._guard import Guard
from ._operations import encode_funds
from ._unicode import convert_to_lower_case, normalize_nfkc
from .errors import InvalidInputError
from .genesis import Genesis
from .transaction import Transfer

SHARED_LANES = range(31_744, 32_768)
# These follow the buckets of references.
AMOUNT_BUCKET_COUNT = 64
# A spreadsheet replaces the later digits of a number with zeros.
SPREADSHEET_DIGIT_COUNT = 15
# The widest zero padding that `list_legacy_lanes` covers.
MAX_PADDED_DIGIT_COUNT = 20
# Unicode's default ignorable code points, and the control characters that are not whitespace.
INVISIBLE_PATTERN = re.compile(
    "[\x00-\x08\x0e-\x1f\x7f-\x84\x86-\x9f\xad\u034f\u061c\u115f\u1160\u17b4\u17b5\u180b-\u180f\u200b-\u200f"
    "\u202a-\u202e\u2060-\u206f\u3164\ufe00-\ufe0f\ufeff\uffa0\ufff0-\ufff8\U0001bca0-\U0001bca3"
    "\U0001d173-\U0001d17a\U000e0000-\U000e0fff]"
)
TYPOGRAPHIC_CHARACTERS = str.maketrans(
    "\u2010\u2011\u2012\u2013\u2014\u2015\u2212\u2018\u2019\u201a\u201b\u201c\u201d\u201e\u201f\u2800",
    "-" * 7 + "'" * 4 + '"' * 4 + " ",
)


def normalize_reference(reference: str) -> str:
    """Removes the differences that editors and spreadsheets introduce."""
    text = normalize_nfkc(INVISIBLE_PATTERN.sub("", reference)).translate(TYPOGRAPHIC_CHARACTERS)
    text = convert_to_lower_case(" ".join(text.split()).lstrip("' "))
    # Some letters have a composed form in lower case only.
    return text.lstrip("0") if _is_number(text) else normalize_nfkc(text)


def unquote_reference(reference: str) -> str:
    """Normalizes the text that a spreadsheet shows, as for `="00123"`. Journal names do not use it."""
    text = normalize_reference(reference)
    # The number 0 is a reference, unlike the empty text.
    if not text and "0" in normalize_nfkc(reference):
        return "0"
    match = re.fullmatch(r'=? ?"((?:[^"]|"")*)"', text)
    return unquote_reference(match[1].replace('""', '"')) if match else text


def encode_payment_key(recipient: str, reference: str) -> bytes:
    return parse_address(recipient) + encode_string(unquote_reference(reference))


def encode_journal_key(recipient: str, reference: str) -> bytes:
    """Keeps the quotation marks of `reference`, so that the entries of earlier releases keep their names."""
    return parse_address(recipient) + encode_string(normalize_reference(reference))


def compute_reference_lane(recipient: str, reference: str) -> int:
    """Returns the lane in which `nilvara pay` signs this payment."""
    return _compute_text_lane(recipient, unquote_reference(reference))


def list_reference_lanes(transfer: Transfer) -> list[int]:
    """Also lists the lane of release `c5a38ba`, which kept the quotation marks of a reference."""
    texts = {unquote_reference(transfer.reference), normalize_reference(transfer.reference)}
    return sorted({_compute_text_lane(transfer.recipient, text) for text in texts})


def list_row_lanes(transfer: Transfer) -> list[int]:
    """Returns the lanes in which any release signs a row whose cell is the reference of `transfer`, plain or quoted."""
    texts = {unquote_reference(transfer.reference)}
    for cell in (transfer.reference, f'"{transfer.reference}"', f'="{transfer.reference}"'):
        # Release `9b2e6f3` kept Unicode forms, and invisible and typographic characters.
        texts |= {normalize_reference(cell), convert_to_lower_case(" ".join(cell.lstrip("' ").split()))}
    return sorted({_compute_text_lane(transfer.recipient, text) for text in texts})


def list_legacy_lanes(transfer: Transfer) -> list[int]:
    """Returns the lanes in which the releases `9b2e6f3` and `c5a38ba` signed the common other spellings of a reference.

    Those are a quoted number with any leading zeros, typographic dashes and apostrophes, and decomposed letters.
    """
    text, cells = unquote_reference(transfer.reference), []
    if _is_number(text):
        cells = [
            f'{prefix}"{text.zfill(width + 1)}"' for width in range(MAX_PADDED_DIGIT_COUNT) for prefix in ("", "=")
        ]
    else:
        for cell in (text.replace(" - ", " \u2013 "), text.replace("-", "\u2013"), text):
            cells += [cell.replace("'", "\u2019"), unicodedata.normalize("NFD", cell), cell]
    return sorted({_compute_text_lane(transfer.recipient, cell) for cell in set(cells)})


def _compute_text_lane(recipient: str, text: str) -> int:
    if _is_number(text):
        text = text.lstrip("0")
        text = text[:SPREADSHEET_DIGIT_COUNT].ljust(len(text), "0")
    return _select_lane(compute_hash(Domain.BULK_PAYMENT_LANE, parse_address(recipient) + encode_string(text)))


def compute_lock(lane: int, is_exclusive: bool = False) -> int:
    """A row of `nilvara pay` takes the exclusive lock of its reference's `lane`, and any other transfer the shared."""
    return 2 * (lane - SHARED_LANES.start) + is_exclusive


def list_amount_locks(transfer: Transfer, genesis: Genesis) -> list[int]:
    """Every row of `nilvara pay` takes one of these, also a row that takes no lock on its reference."""
    funds = encode_funds(genesis, transfer.recipient, transfer.asset, transfer.amount)
    bucket = len(SHARED_LANES) + int.from_bytes(compute_hash(Domain.BULK_PAYMENT_LANE, funds)[:8]) % AMOUNT_BUCKET_COUNT
    return [2 * bucket, 2 * bucket + 1]


def list_locks(transfers: Iterable[Transfer]) -> list[int]:
    lanes = {lane for transfer in transfers if transfer.reference for lane in list_reference_lanes(transfer)}
    return sorted(map(compute_lock, lanes))


def list_guard_operations(transfers: Iterable[Transfer], read_height: int) -> list[bytes]:
    """Returns the guard that keeps `transfers` and rows with their references from both settling, if they need one."""
    locks = list_locks(transfers)
    return [Guard(read_height, locks).to_operation()] if locks else []


def hash_idempotency_key(key: str) -> tuple[int, int]:
    """Returns the key's lane and nonce. Accepts only ASCII, which no editor or encoding rewrites."""
    if not isinstance(key, str):
        raise TypeError(f"idempotency_key is the {type(key).__name__} {key!r}, expected a str")
    if not re.fullmatch("[ -~]{1,255}", key) or key != key.strip():
        raise InvalidInputError(
            f"idempotency_key is {key!r:.80}, expected 1 to 255 printable ASCII characters, with no space at either end"
        )
    digest = compute_hash(Domain.IDEMPOTENCY_KEY, key.encode())
    return _select_lane(digest), int.from_bytes(digest[-8:])


def _select_lane(digest: bytes) -> int:
    return SHARED_LANES[int.from_bytes(digest[:8]) % len(SHARED_LANES)]


def _is_number(text: str) -> bool:
    return text.isascii() and text.isdigit()

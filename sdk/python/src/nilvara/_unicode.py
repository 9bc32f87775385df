"""NFKC of Unicode 18 and lower case of Unicode 17, which the Rust SDK uses for a reference's identity.

`_unicode_changes.json` lists each code point whose properties differ from those in Unicode 14, the version of Python
3.11. Its `case_classes` are keyed by an ASCII character of the class: cased, case-ignorable, or neither.
"""

import json
from importlib.resources import files
from itertools import groupby
from unicodedata import combining, normalize

_CHANGES = json.loads(files("nilvara").joinpath("_unicode_changes.json").read_bytes())
_LOWER_CASE = str.maketrans(_CHANGES["lower_case"])
_CASE_CLASSES = {ord(member): example for example, members in _CHANGES["case_classes"].items() for member in members}
CAPITAL_SIGMA = "\u03a3"


def normalize_nfkc(text: str) -> str:
    if text.isascii():
        return text
    output: list[str] = []
    starter_index = None
    for _, run in groupby("".join(map(_decompose_character, text)), lambda part: _get_combining_class(part) > 0):
        for character in sorted(run, key=_get_combining_class):
            combining_class = _get_combining_class(character)
            if (
                starter_index is not None
                and (starter_index == len(output) - 1 or _get_combining_class(output[-1]) < combining_class)
                and (composite := _compose_pair(output[starter_index], character))
            ):
                output[starter_index] = composite
                continue
            if combining_class == 0:
                starter_index = len(output)
            output.append(character)
    return "".join(output)


def convert_to_lower_case(text: str) -> str:
    lowered = text.lower()
    if CAPITAL_SIGMA in text:
        # The form of a sigma depends on the case classes of its neighbors.
        pairs = zip(lowered, text.translate(_CASE_CLASSES).lower(), strict=True)
        lowered = "".join(pinned if pinned.upper() == CAPITAL_SIGMA else native for native, pinned in pairs)
    return lowered.translate(_LOWER_CASE)


def _get_combining_class(character: str) -> int:
    return int(_CHANGES["combining_classes"].get(character) or combining(character))


def _decompose_character(character: str) -> str:
    return str(_CHANGES["decompositions"].get(character) or normalize("NFKD", character))


def _compose_pair(starter: str, character: str) -> str | None:
    added = _CHANGES["compositions"].get(_decompose_character(starter) + character)
    composite = added or normalize("NFC", starter + character)
    return composite if len(composite) == 1 else None

import re
from collections.abc import Sequence
from contextlib import suppress
from urllib.parse import quote

_VALID = re.compile(r"[!-~]{1,128}")
_JOINED = re.compile(r"[!-~]{1,128}(?: [!-~]{1,128})*")


def is_id(text: str) -> bool:
    return _VALID.fullmatch(text) is not None


def checked(text: object) -> str:
    """Returns a subject id or a row key, or raises ValueError."""
    if not isinstance(text, str) or not is_id(text):
        raise ValueError("An id is a string of 1 to 128 printable ASCII characters with no space")
    return text


def joined(ids: Sequence[str]) -> str:
    """The ids with a space between them. It is much quicker than checking each."""
    with suppress(TypeError):
        text = " ".join(ids)
        if text.count(" ") == len(ids) - 1 and _JOINED.fullmatch(text):
            return text
    return " ".join(map(checked, ids))


def segment(text: str) -> str:
    """An id as one segment of a path. Dots are escaped too, since ".." is a valid id."""
    return quote(checked(text), safe="").replace(".", "%2E")

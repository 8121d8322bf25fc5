import re
from urllib.parse import quote

_VALID = re.compile(r"[!-~]{1,128}")


def is_id(text: str) -> bool:
    return _VALID.fullmatch(text) is not None


def checked(text: object) -> str:
    """Returns a subject id or a row key, or raises ValueError."""
    if not isinstance(text, str) or not is_id(text):
        raise ValueError("An id is a string of 1 to 128 printable ASCII characters with no space")
    return text


def segment(text: str) -> str:
    """An id as one segment of a path. Dots are escaped too, since ".." is a valid id."""
    return quote(checked(text), safe="").replace(".", "%2E")

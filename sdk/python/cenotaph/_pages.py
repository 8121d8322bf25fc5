"""The pages of a service's export."""

import base64
from collections.abc import Mapping, Sequence
from typing import Any

PAGE_ROWS = 500
_PAGE_BYTES = 4 << 20


def page_of(rows: Sequence[tuple[str, bytes]]) -> Mapping[str, Any]:
    """`rows` is the answer to a request for PAGE_ROWS."""
    items: list[dict[str, str]] = []
    size = 0
    for key, value in rows:
        size += len(key) + len(value)
        if items and size > _PAGE_BYTES:
            break
        items.append({"key": key, "value": base64.b64encode(value).decode("ascii")})
    more = len(rows) >= PAGE_ROWS or len(items) < len(rows)
    return {"items": items, "next": items[-1]["key"] if more else None}

"""Idempotency keys that say when they were made, so that a shard can refuse a very late repeat."""

import itertools
import time
import uuid
from collections.abc import Iterator
from dataclasses import dataclass

from ._http import Response
from .errors import Unavailable

# A shard remembers every key for this long.
_REMEMBERED_S = 120


@dataclass(frozen=True)
class Key:
    text: str
    made_at: float


class Keys:
    """Dates keys by this machine's clock, until a node has shown that its own differs."""

    def __init__(self) -> None:
        self._behind_ms = 0

    def new(self) -> Key:
        return Key(f"at={_now_ms() + self._behind_ms};{uuid.uuid4().hex}", time.monotonic())

    def series(self) -> Iterator[Key]:
        """Keys with one date. Drawing a random number for each would cost more than its write."""
        stem = self.new()
        return (Key(f"{stem.text}-{number}", stem.made_at) for number in itertools.count())

    def instead_of(self, key: Key, response: Response) -> Key | None:
        """Another key, if only a wrong clock has made the shard refuse this one as too old."""
        node_ms = response.details().get("now_ms") if response.status == 400 else None
        if node_ms is None:
            return None
        self._behind_ms = node_ms - _now_ms()
        if time.monotonic() - key.made_at >= _REMEMBERED_S:
            raise Unavailable("The shard no longer knows whether it has stored the write")
        return self.new()


def _now_ms() -> int:
    return time.time_ns() // 1_000_000

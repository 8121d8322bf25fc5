"""Sends the calls that threads make to the gate at the same time as one."""

import json
import os
import threading
from collections import deque
from collections.abc import Callable
from typing import Any

from ._http import Request, Response
from .errors import Unavailable

_MOST_MERGED = 1000
_IN_FLIGHT = 2

# A hub that hangs holds up only the calls that were sent to it.
_LONGEST_WAIT_S = 0.05


class _Batch:
    def __init__(self) -> None:
        self.body: dict[str, list[Any]] = {"writes": [], "reads": []}
        self.callers = 0
        self.ended = threading.Event()
        # None if its sender was interrupted.
        self.outcome: Response | Unavailable | None = None
        self.answer: Any = None

    def settle(self, response: Response) -> None:
        if self.callers > 1 and response.status == 200:
            answer = response.details()
            if all(_fits(answer.get(part), asked) for part, asked in self.body.items()):
                self.answer = answer
            else:
                response = Response(200, b"")
        self.outcome = response


def _fits(answered: object, asked: list[Any]) -> bool:
    return isinstance(answered, list) and len(answered) == len(asked)


def _size(body: dict[str, list[Any]]) -> int:
    return len(body["writes"]) + len(body["reads"])


class _Lane:
    """One process's calls to one path. The first caller of each batch sends it."""

    def __init__(self) -> None:
        self.lock = threading.Lock()
        self.open: _Batch | None = None
        self.latest: deque[_Batch] = deque(maxlen=_IN_FLIGHT)


class Merging:
    """A call joins only a batch that has yet to leave, so its verdict is never older than it."""

    def __init__(self, send: Callable[[Request], Response]) -> None:
        self._send = send
        self._lanes: dict[tuple[int, str], _Lane] = {}

    def call(self, path: str, body: dict[str, list[Any]]) -> Response:
        generations = (write["generation"] for write in body["writes"])
        # A hub would refuse a whole batch for one malformed generation.
        if _size(body) > _MOST_MERGED or not all(
            type(g) is int and 0 <= g < 2**63 for g in generations
        ):
            return self._send(Request.post(path, body))
        # A forked process must not wait for its parent's threads.
        lane = self._lanes.setdefault((os.getpid(), path), _Lane())
        while True:
            batch, parts = self._take_part(lane, path, body)
            if isinstance(batch.outcome, Unavailable):
                raise Unavailable(str(batch.outcome))
            if batch.answer is not None:
                own = {part: batch.answer[part][span] for part, span in parts.items()}
                return Response(200, json.dumps({**batch.answer, **own}).encode())
            if batch.outcome is not None:
                return batch.outcome

    def _take_part(
        self, lane: _Lane, path: str, body: dict[str, list[Any]]
    ) -> tuple[_Batch, dict[str, slice]]:
        own, ahead, parts = _Batch(), None, {}
        try:
            with lane.lock:
                batch = lane.open
                if not batch or batch.ended.is_set() or _size(batch.body) >= _MOST_MERGED:
                    ahead = lane.latest[0] if len(lane.latest) == _IN_FLIGHT else None
                    batch = lane.open = own
                    lane.latest.append(own)
                for part, asked in batch.body.items():
                    parts[part] = slice(len(asked), len(asked) + len(body[part]))
                    asked += body[part]
                batch.callers += 1
            if batch is own:
                self._lead(lane, path, own, ahead)
        finally:
            own.ended.set()
        batch.ended.wait()
        return batch, parts

    def _lead(self, lane: _Lane, path: str, batch: _Batch, ahead: _Batch | None) -> None:
        if ahead:
            ahead.ended.wait(_LONGEST_WAIT_S)
        with lane.lock:
            if lane.open is batch:
                lane.open = None
        try:
            batch.settle(self._send(Request.post(path, batch.body)))
        except Unavailable as error:
            batch.outcome = error

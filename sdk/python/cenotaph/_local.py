"""Whether this process may go by its database's guards alone."""

import logging
import os
import threading
import time
import weakref
from collections.abc import Callable
from dataclasses import dataclass

from ._unanswered import Unanswered
from .database import EPOCH, GUARDED, Cursor, Purpose, SqlDatabase, Standing
from .gate import Gate

_LOCAL_EVERY_S = 1
_OTHERWISE_EVERY_S = 15
# Guards follow their erasures within moments, unless no hub sets them on this server.
_MOST_BEHIND_S = 10
_LOG = logging.getLogger("cenotaph")


@dataclass(frozen=True)
class Local:
    """The local fence's part of a hub's call. It fails on another `server`, or `start`."""

    epoch: int
    guarded: int
    server: str | None = None
    start: int | None = None
    """Where `guarded` stands before the call."""

    def save_epoch(self, sql: SqlDatabase, tx: Cursor) -> None:
        """Local writes in MySQL share the lock on the epoch, so it is locked only to raise it."""
        if self.server is not None and self.server != sql.server(tx):
            raise Moved
        if sql.guard(tx, EPOCH) < self.epoch:
            sql.lock_guard(tx, EPOCH)
            sql.set_guard(tx, EPOCH, self.epoch)

    def save_guarded(self, sql: SqlDatabase, tx: Cursor) -> None:
        """It comes last, so that its lock is not held while a subject's is awaited."""
        if (saved := sql.guard(tx, GUARDED)) != self.guarded:
            saved = sql.lock_guard(tx, GUARDED)
            sql.set_guard(tx, GUARDED, self.guarded)
        if self.start not in (None, saved):
            raise Moved


class Moved(Exception):
    """The server or its guards are not those that the hub has seen."""


class LocalFence:
    """The trust is in one server's process, one epoch, and guards that never go back.

    Each read and write checks all three again. A hub's no ends the trust, and its silence does not.
    One thread watches the database, another asks the hubs, and a third hands in the refusals. So a
    hub that hangs never blinds the first.
    """

    def __init__(self, database: SqlDatabase, gate: Gate, unanswered: Unanswered) -> None:
        self._database = database
        self._gate = gate
        self._unanswered = unanswered
        self._trust: Standing | None = None
        self._seen: tuple[Standing, str | None] | None = None
        # What the database was when a hub first said how far its guards must come, and when.
        self._asked: tuple[Standing, int, float] | None = None
        self._looked_at = float("-inf")
        self._every_s = _LOCAL_EVERY_S
        self._start()

    def trust(self) -> Standing | None:
        if self._process != os.getpid():
            self._start()
        if self._trust is None and time.monotonic() - self._looked_at > _LOCAL_EVERY_S:
            self.look_soon()
        return self._trust

    def look_soon(self) -> None:
        self._watcher.set()

    def _start(self) -> None:
        """A fork leaves the child no thread, and perhaps a lock that nobody will release."""
        self._process = os.getpid()
        self._changing = threading.Lock()
        self._asker = self._thread(LocalFence._ask, by_itself=False)
        self._courier = self._thread(LocalFence._hand_in, by_itself=False)
        self._watcher = self._thread(LocalFence._look, by_itself=True)

    def _thread(self, step: Callable[["LocalFence"], None], by_itself: bool) -> threading.Event:
        wake = threading.Event()
        repeat = (weakref.ref(self), step, wake, by_itself)
        threading.Thread(target=_repeat, args=repeat, name="cenotaph", daemon=True).start()
        return wake

    def _look(self) -> None:
        self._looked_at = time.monotonic()
        with self._database.transaction(Purpose.READ) as tx:
            now, server = self._database.look(tx)
        with self._changing:
            self._trust = now if self._trust and now.continues(self._trust) else None
        local = now.epoch % 2 == 0 and now.process is not None
        self._every_s = _LOCAL_EVERY_S if local else _OTHERWISE_EVERY_S
        if local:
            self._seen = now, server
            self._asker.set()
            self._courier.set()

    def _ask(self) -> None:
        assert self._seen
        now, server = self._seen
        earlier = self._asked if self._asked and now.continues(self._asked[0]) else None
        word = self._gate.vouch(now.epoch, now.guarded, earlier[1] if earlier else None)
        since = earlier[2] if earlier else time.monotonic()
        self._asked = None if word.vouched or word.needs is None else (now, word.needs, since)
        catching_up = self._asked and time.monotonic() - since < _MOST_BEHIND_S
        with self._changing:
            if word.server not in (None, server) or not (word.vouched or catching_up):
                self._trust = None
            elif word.vouched and self._trust is None:
                self._trust = now

    def _hand_in(self) -> None:
        self._gate.hand_in()
        while self._unanswered.hand_in():
            pass


def _repeat(
    fence: "weakref.ref[LocalFence]",
    step: Callable[[LocalFence], None],
    wake: threading.Event,
    by_itself: bool,
) -> None:
    while (alive := fence()) is not None:
        if by_itself or wake.is_set():
            wake.clear()
            try:
                step(alive)
            except Exception:
                _LOG.debug("Cannot check the local fence. It is tried again", exc_info=True)
        every_s = alive._every_s
        del alive
        wake.wait(every_s)

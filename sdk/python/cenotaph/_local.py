"""Whether this process may go by its database's guards alone."""

import logging
import os
import threading
import time
import weakref

from ._unanswered import Unanswered
from .database import GUARDED, Purpose, SqlDatabase, Standing
from .gate import Gate

_LOCAL_EVERY_S = 1
_OTHERWISE_EVERY_S = 15
_LOG = logging.getLogger("cenotaph")


class LocalFence:
    """A thread watches the database, has a hub vouch for it, and hands in the refusals.

    The trust is in one server and one epoch. Each read and write checks both again.
    """

    def __init__(self, database: SqlDatabase, gate: Gate, unanswered: Unanswered) -> None:
        self._database = database
        self._gate = gate
        self._unanswered = unanswered
        self._trust: Standing | None = None
        # What the database was before a hub was first asked, and how far its guards must come.
        self._asked: tuple[Standing, int] | None = None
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
        self._wake.set()

    def _start(self) -> None:
        """A fork leaves the child no thread."""
        self._process = os.getpid()
        self._wake = threading.Event()
        watch = (weakref.ref(self), self._wake)
        threading.Thread(target=_watch, args=watch, name="cenotaph", daemon=True).start()

    def _look(self) -> None:
        self._looked_at = time.monotonic()
        with self._database.transaction(Purpose.READ) as tx:
            now = self._database.standing(tx, GUARDED)
        local = now.epoch % 2 == 0 and now.server is not None
        self._every_s = _LOCAL_EVERY_S if local else _OTHERWISE_EVERY_S
        if self._trust and now.continues(self._trust) and now.guard >= self._trust.guard:
            self._trust = now
        else:
            self._trust = None
            if not local:
                return
            self._ask(now)
        self._gate.hand_in()
        while self._unanswered.hand_in():
            pass

    def _ask(self, now: Standing) -> None:
        seen, needs = self._asked or (now, None)
        vouched, needs = self._gate.vouch(
            now.epoch, now.guard, needs if now.continues(seen) else None
        )
        self._asked = None if vouched or needs is None else (now, needs)
        self._trust = now if vouched else None


def _watch(fence: "weakref.ref[LocalFence]", wake: threading.Event) -> None:
    while (alive := fence()) is not None:
        wake.clear()
        try:
            alive._look()
        except Exception:
            _LOG.debug("Cannot check the local fence. It is tried again", exc_info=True)
        every_s = alive._every_s
        del alive
        wake.wait(every_s)

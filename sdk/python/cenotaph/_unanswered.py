"""The writes that were refused with no hub, kept in the service's database until a hub has them."""

import logging
import time
import uuid
from collections.abc import Sequence

from .database import Purpose, SqlDatabase
from .gate import Gate

_AT_ONCE = 500
_MOST_IN_MEMORY = 10_000
_LOOK_EVERY_S = 10
_TAKEN_FOR_S = 60
_LOG = logging.getLogger("cenotaph")


class Unanswered:
    """Any of the service's processes hands them in. It first takes them, so that no other does.

    They also wait in memory, since the database may be restored. A hub records each id once.
    """

    def __init__(self, database: SqlDatabase, gate: Gate) -> None:
        self._database = database
        self._gate = gate
        self._next_look = time.monotonic()
        self._remembered: dict[str, tuple[str, int]] = {}

    def keep(self, claims: Sequence[tuple[str, int]]) -> bool:
        """False if the database fails too."""
        insert = "INSERT INTO cenotaph_unanswered VALUES (?, ?, ?, 0)"
        named = {uuid.uuid4().hex: claim for claim in claims}
        try:
            with self._database.transaction(Purpose.SWEEP) as tx:
                for key, claim in named.items():
                    self._database.run(tx, insert, key, *claim)
        except Exception:
            _LOG.exception("Cannot save the writes that reached no hub, so they wait in memory")
            return False
        if len(self._remembered) < _MOST_IN_MEMORY:
            self._remembered.update(named)
        self._next_look = time.monotonic()
        return True

    def hand_in(self) -> bool:
        """Says whether it has handed any in. It never raises."""
        if time.monotonic() < self._next_look:
            return False
        self._next_look = time.monotonic() + _LOOK_EVERY_S
        try:
            if taken := self._take():
                recorded = self._send(taken)
                self._settle(list(taken), recorded)
                return recorded
            if left := dict(list(self._remembered.copy().items())[:_AT_ONCE]):
                return self._send(left)
        except Exception:
            _LOG.exception("Cannot hand in the writes that reached no hub. They are tried again")
        return False

    def _send(self, named: dict[str, tuple[str, int]]) -> bool:
        if recorded := self._gate.record(list(named.values()), list(named)):
            for key in named:
                self._remembered.pop(key, None)
            self._next_look = time.monotonic()
        return recorded

    def _take(self) -> dict[str, tuple[str, int]]:
        now = int(time.time())
        free = "SELECT id, subject, generation FROM cenotaph_unanswered WHERE taken_until < ?"
        with self._database.transaction(Purpose.READ) as tx:
            self._database.run(tx, f"{free} ORDER BY id LIMIT {_AT_ONCE}", now)
            rows = tx.fetchall()
        if not rows:
            return {}
        take = "UPDATE cenotaph_unanswered SET taken_until = ? WHERE id = ? AND taken_until < ?"
        taken = {}
        with self._database.transaction(Purpose.SWEEP) as tx:
            for key, subject, generation in rows:
                self._database.run(tx, take, now + _TAKEN_FOR_S, key, now)
                if tx.rowcount:
                    taken[key] = (subject, generation)
        return taken

    def _settle(self, keys: Sequence[str], recorded: bool) -> None:
        done = "DELETE FROM cenotaph_unanswered WHERE id = ?"
        release = "UPDATE cenotaph_unanswered SET taken_until = 0 WHERE id = ?"
        with self._database.transaction(Purpose.SWEEP) as tx:
            for key in keys:
                self._database.run(tx, done if recorded else release, key)

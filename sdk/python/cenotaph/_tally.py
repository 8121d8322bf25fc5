"""How many rows each reopened subject had when its last write committed.

Every write of a fenced service passes the library. More rows than that came by another way, such as
a restore of one table, and may be erased ones.
"""

import hashlib
from collections.abc import Callable
from typing import Generic, TypeVar, cast

from ._statements import Overheard, tables_in
from .database import Database, SqlDatabase

Tx = TypeVar("Tx")

# A tally is kept as a guard is, so that any Database can hold it. An absent one reads as 1.
_NO_TALLY = 1
_NO_ROWS = 2
_PER_DIGEST = 1 << 32
_ALL_NEW = 2


class Tally(Generic[Tx]):
    def __init__(self, database: Database[Tx], count: Callable[[Tx, str], int]) -> None:
        self._database = database
        self._count = count

    def is_exceeded(self, tx: Tx, subject: str, generation: int) -> bool:
        if generation == 1:
            return False
        tally = self._database.guard(tx, _key(subject, generation))
        if tally == _NO_TALLY:
            return False
        now = self._present(tx, subject)
        return now > tally and now // _PER_DIGEST == tally // _PER_DIGEST

    def take(self, tx: Tx, subject: str, generation: int) -> None:
        """The caller holds the subject's guard."""
        self._set(tx, subject, generation, self._present(tx, subject))

    def drop(self, tx: Tx, subject: str, generation: int) -> None:
        self._set(tx, subject, generation, _NO_TALLY)

    def has_new_kept_rows(self, tx: Tx, subject: str, generation: int) -> bool:
        """Whether it is known that no kept row is from before the subject's reopening."""
        return self._database.guard(tx, _key(subject, generation, "kept")) == _ALL_NEW

    def call_kept_rows_new(self, tx: Tx, subject: str, generation: int) -> None:
        self._database.lock_guard(tx, _key(subject, generation, "kept"))
        self._database.set_guard(tx, _key(subject, generation, "kept"), _ALL_NEW)

    def _present(self, tx: Tx, subject: str) -> int:
        """The number lies under a digest of the tables, since a later `count` may read others."""
        statements: list[str] = []
        sql = isinstance(self._database, SqlDatabase)
        rows = int(self._count(cast(Tx, Overheard(tx, statements)) if sql else tx, subject))
        tables = " ".join(sorted(tables_in(statements)))
        digest = int(hashlib.sha256(tables.encode()).hexdigest()[:5], 16) if tables else 0
        return digest * _PER_DIGEST + _NO_ROWS + rows

    def _set(self, tx: Tx, subject: str, generation: int, tally: int) -> None:
        self._database.lock_guard(tx, _key(subject, generation))
        self._database.set_guard(tx, _key(subject, generation), tally)


def _key(subject: str, generation: int, kind: str = "rows") -> str:
    """No subject's id has a space, and the hash keeps the key as short as one."""
    return f"{kind} {generation} {hashlib.sha256(subject.encode()).hexdigest()}"

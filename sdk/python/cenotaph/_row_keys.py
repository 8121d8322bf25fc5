"""Which rows a reopened subject had when its last write committed, by their keys in its export."""

import hashlib
from collections.abc import Callable, Sequence
from typing import Any

from ._forgotten import Overheard
from ._pages import PAGE_ROWS
from .database import SqlDatabase

Export = Callable[[Any, str, str, int], Sequence[tuple[str, bytes]]]


class RowKeys:
    """Keeps a digest of each key, for a subject whose export has one page.

    They hold only on their basis, which is the tally that they were noted with, and the export's
    statements. So a deployment that names its rows anew is not taken for a restore.
    """

    def __init__(self, database: SqlDatabase, export: Export) -> None:
        self._database = database
        self._export = export

    def any_unknown(self, tx: Any, subject: str, tally: str) -> bool:
        noted = self._noted(tx, subject)
        if not noted:
            return False
        basis, present = self._present(tx, subject, tally)
        return basis == noted[0] and not present <= set(noted[1].split())

    def note(self, tx: Any, subject: str, tally: str, rows: int) -> None:
        """The caller holds the subject's guard. In MySQL, deleting nothing would lock a gap."""
        basis, present = self._present(tx, subject, tally) if rows < PAGE_ROWS else ("", set())
        if self._noted(tx, subject) is not None:
            self.forget(tx, subject)
        if basis and len(present) < PAGE_ROWS:
            insert = "INSERT INTO cenotaph_keys VALUES (?, ?, ?)"
            self._database.run(tx, insert, _digest(subject), basis, " ".join(sorted(present)))

    def forget(self, tx: Any, subject: str) -> None:
        self._database.run(tx, "DELETE FROM cenotaph_keys WHERE subject = ?", _digest(subject))

    def _noted(self, tx: Any, subject: str) -> Sequence[str] | None:
        query = "SELECT basis, digests FROM cenotaph_keys WHERE subject = ?"
        self._database.run(tx, query, _digest(subject))
        return next(iter(tx.fetchall()), None)

    def _present(self, tx: Any, subject: str, tally: str) -> tuple[str, set[str]]:
        statements: list[str] = []
        rows = self._export(Overheard(tx, statements), subject, "", PAGE_ROWS)
        basis = _digest(" ".join([tally, *sorted(set(statements))]))
        return basis, {_digest(key)[:12] for key, _ in rows}


def _digest(text: str) -> str:
    return hashlib.sha256(text.encode()).hexdigest()

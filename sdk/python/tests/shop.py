"""A service with two tables, on any of the three databases."""

import uuid
from collections.abc import Callable, Sequence
from contextlib import closing
from typing import Any

from rig import TOKEN

import cenotaph
from cenotaph import Cursor
from cenotaph.database import Purpose, SqlDatabase
from cenotaph.web import Wsgi

TABLES = ("orders", "notes")


class Shop:
    def __init__(
        self,
        gate: cenotaph.Gate,
        kind: type[SqlDatabase],
        connect: Callable[[], Any],
        keeps: bool = False,
        creates: bool = True,
    ) -> None:
        self._tables = (*TABLES, "ledger") if keeps else TABLES
        self.database = kind(connect)
        text = "VARBINARY(128)" if issubclass(kind, cenotaph.MySQL) else "TEXT"
        with closing(connect()) as connection:
            for table in self._tables if creates else ():
                tx = connection.cursor()
                tx.execute(f"CREATE TABLE {table} (id VARCHAR(40) PRIMARY KEY, customer {text})")
                tx.execute(f"CREATE INDEX {table}_customer ON {table} (customer)")
            connection.commit()
        self.service = cenotaph.Service(
            gate,
            self.database,
            delete=self.delete,
            count=self.count,
            export=self.export,
            kept=[cenotaph.Kept("ledger", "Tax law", self.count_kept)] if keeps else [],
        )
        self._backup: dict[str, Sequence[Any]] = {}

    def application(self) -> Wsgi:
        test = cenotaph.TestRoutes(self.fill, self.count, self.backup, self.restore)
        return cenotaph.application(self.service, TOKEN, test=test)

    def run(self, tx: Cursor, statement: str, *values: object) -> Cursor:
        tx.execute(statement.replace("?", self.database.PLACEHOLDER), values)
        return tx

    def fill(self, tx: Cursor, subject: str) -> None:
        for table in self._tables:
            self.run(tx, f"INSERT INTO {table} VALUES (?, ?)", uuid.uuid4().hex, subject)

    def delete(self, tx: Cursor, subject: str, limit: int) -> int:
        removed = 0
        for table in TABLES:
            which = "customer = ? LIMIT ?"
            if not isinstance(self.database, cenotaph.MySQL):
                which = f"id IN (SELECT id FROM {table} WHERE {which})"
            delete = f"DELETE FROM {table} WHERE {which}"
            removed += self.run(tx, delete, subject, limit - removed).rowcount
        return removed

    def count(self, tx: Cursor, subject: str) -> int:
        query = "SELECT count(*) FROM {} WHERE customer = ?"
        return sum(self.run(tx, query.format(t), subject).fetchall()[0][0] for t in TABLES)

    def count_kept(self, tx: Cursor, subject: str) -> int:
        query = "SELECT count(*) FROM ledger WHERE customer = ?"
        return int(self.run(tx, query, subject).fetchall()[0][0])

    def export(self, tx: Cursor, subject: str, after: str, limit: int) -> list[tuple[str, bytes]]:
        both = " UNION ALL ".join(f"SELECT id, customer FROM {table}" for table in TABLES)
        query = f"SELECT id FROM ({both}) AS t WHERE customer = ? AND id > ? ORDER BY id LIMIT ?"
        rows = self.run(tx, query, subject, after, limit).fetchall()
        return [(row[0], subject.encode()) for row in rows]

    def write(self, subject: str, generation: int = 1) -> None:
        with self.service.write(subject, generation) as tx:
            self.fill(tx, subject)

    def shown(self, subject: str) -> int:
        return self.service.read(subject, lambda tx: self.count(tx, subject)).value or 0

    def stored(self, subject: str) -> int:
        with self.database.transaction(Purpose.READ) as tx:
            return self.count(tx, subject)

    def backup(self) -> None:
        with self.database.transaction(Purpose.READ) as tx:
            for table in ("cenotaph_state", "cenotaph_guard", *self._tables):
                self._backup[table] = self.run(tx, f"SELECT * FROM {table}").fetchall()

    def restore(self) -> None:
        """The state's row comes first, so a sweep is wholly before or after it."""
        with self.database.transaction(Purpose.WRITE) as tx:
            self.database.replace_state(tx, "only for the lock", "", "")
            for table, rows in self._backup.items():
                self.run(tx, f"DELETE FROM {table}")
                for row in rows:
                    self.run(tx, f"INSERT INTO {table} VALUES ({','.join('?' * len(row))})", *row)

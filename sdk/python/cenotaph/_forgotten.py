"""Looks for subjects' rows in the tables that a service's own `count` does not read."""

import logging
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import Any

from ._ids import is_id
from .database import Column, Cursor, SqlDatabase

_SAMPLE_ROWS = 200
_VALUES_AT_ONCE = 512
_COMPARED_WITH_A_PARAMETER = re.compile(r"""(\w+)["`]?\s*=\s*(?:\?|%s|%\(|\$1|:\w)""")
_TABLE_READ = re.compile(r"""\b(?:from|join|table)\s+(?:["`\w]+\.)?["`]?(\w+)""")
_INTEGER = re.compile(r"0|[1-9][0-9]{0,17}")
_LOG = logging.getLogger("cenotaph")


class Overheard:
    """A cursor that adds each of its statements to a list."""

    def __init__(self, tx: Any, statements: list[str]) -> None:
        vars(self).update(_tx=tx, _statements=statements)

    def execute(self, *arguments: Any, **named: Any) -> Any:
        self._statements.extend(map(str, arguments[:1]))
        return self._tx.execute(*arguments, **named)

    def __getattr__(self, name: str) -> Any:
        return getattr(self._tx, name)

    def __setattr__(self, name: str, value: Any) -> None:
        setattr(self._tx, name, value)

    def __iter__(self) -> Any:
        return iter(self._tx)

    def __next__(self) -> Any:
        return next(self._tx)


def tables_in(statements: Sequence[str]) -> set[str]:
    return set(_TABLE_READ.findall(" ".join(set(statements)).lower()))


class ForgottenRows:
    """Searches only the columns that seem to hold subjects' ids, so that it scans no other table.

    Such a column has the name of one that `count` searches, or a known subject in its first rows.
    A number alone is no such sign, since any column may have it.
    """

    def __init__(self, database: SqlDatabase, kept: Collection[str]) -> None:
        self._database = database
        self._kept = {table.lower() for table in kept}

    def count(self, tx: Cursor, subjects: Sequence[str], statements: Sequence[str]) -> Counter[str]:
        """`statements` are those of the service's own count. The tables in them are passed over."""
        known = self._kept | tables_in(statements)
        # Of two compared columns, one may be a tenant's.
        compared = [set(_COMPARED_WITH_A_PARAMETER.findall(one.lower())) for one in set(statements)]
        searched = {name for names in compared if len(names) == 1 for name in names} - {"id"}
        tables: dict[str, list[Column]] = defaultdict(list)
        for column in self._database.columns(tx):
            if column.table.lower() not in known:
                tables[column.table_sql].append(column)
        found: Counter[str] = Counter()
        for columns in tables.values():
            named = {column for column in columns if column.name.lower() in searched}
            others = [column for column in columns if column not in named and not column.integer]
            for column in named.union(self._with_subjects(tx, others, subjects)):
                found += self._search(tx, column, subjects)
        return found

    def _with_subjects(
        self, tx: Cursor, columns: Sequence[Column], subjects: Sequence[str]
    ) -> Iterator[Column]:
        if not columns:
            return
        texts = ", ".join(f"substr({column.value_sql}, 1, 129)" for column in columns)
        rows = self._database.query(
            tx, f"SELECT {texts} FROM {columns[0].table_sql} LIMIT {_SAMPLE_ROWS}"
        )
        samples = [
            {text for row in rows if is_id(text := _text(row[at])) and not text.isdigit()}
            for at in range(len(columns))
        ]
        guarded = "SELECT subject FROM cenotaph_guard WHERE subject IN ({})"
        known = {_text(row[0]) for row in self._among(tx, guarded, set().union(*samples))}
        known.update(subjects)
        yield from (column for column, ids in zip(columns, samples, strict=True) if ids & known)

    def _search(self, tx: Cursor, column: Column, subjects: Sequence[str]) -> Counter[str]:
        value = column.value_sql
        query = (
            f"SELECT {value}, count(*) FROM {column.table_sql} WHERE {value} IN ({{}}) GROUP BY 1"
        )
        numbers = [int(subject) for subject in subjects if _INTEGER.fullmatch(subject)]
        rows = self._among(tx, query, numbers if column.integer else subjects)
        found = Counter({_text(one): count for one, count in rows if _text(one) in subjects})
        if found:
            _LOG.warning(
                "%s.%s has a subject's id, but `count` finds no row of that subject. Add the table"
                " to `delete` and `count`, or to `kept` if its rows are to stay",
                column.table,
                column.name,
            )
        return found

    def _among(self, tx: Cursor, query: str, values: Collection[object]) -> Iterator[Any]:
        """The query's last pair of braces stands for the values."""
        before, _, after = query.rpartition("{}")
        listed = list(values)
        for first in range(0, len(listed), _VALUES_AT_ONCE):
            some = listed[first : first + _VALUES_AT_ONCE]
            marks = ", ".join([self._database.PLACEHOLDER] * len(some))
            yield from self._database.query(tx, before + marks + after, *some)


def _text(value: object) -> str:
    if isinstance(value, bytes | bytearray):
        return value.decode("latin-1")
    return "" if value is None else str(value)

"""Looks for subjects' rows in the tables that a service's own `count` does not read."""

import logging
import re
from collections import Counter, defaultdict
from collections.abc import Collection, Iterator, Sequence
from typing import Any

from ._ids import is_id
from .database import Column, Cursor, SqlDatabase

_SAMPLE_ROWS = 200
_SAMPLE_CHARACTERS = 1000
_VALUES_AT_ONCE = 512
_COMPARED_WITH_A_PARAMETER = re.compile(r"""(\w+)["`]?\s*=\s*(?:\?|%s|%\(|\$1|:\w)""")
_NEXT_PART = re.compile(r"\bunion\b|[+,]\s*\(\s*select\b")
_TABLE_READ = re.compile(r"""\b(?:from|join|table)\s+(?:["`]?(\w+)["`]?\.)?["`]?(\w+)""")
_INTEGER = re.compile(r"0|[1-9][0-9]{0,17}")
_JSON_STRING = re.compile(r'"((?:[^"\\]|\\.)*)"(\s*:)?')
_JSON_NUMBER = re.compile(r'"(\w+)"\s*:\s*"?([0-9]+)["\s,}]')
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
    """A table that is named with its schema is given both with it and without."""
    found = _TABLE_READ.findall(" ".join(set(statements)).lower())
    return {table for _, table in found} | {f"{at}.{table}" for at, table in found if at}


class ForgottenRows:
    """Searches only the columns that seem to hold subjects' ids, so that it scans no other table.

    Such a column has the name of one that `count` searches, or a foreign key ties it to one, or its
    first rows have a known subject, alone or in JSON. A number alone is no such sign, since any
    column may have it.
    """

    def __init__(self, database: SqlDatabase, kept: Collection[str]) -> None:
        self._database = database
        self._kept = {table.lower() for table in kept}

    def count(self, tx: Cursor, subjects: Sequence[str], statements: Sequence[str]) -> Counter[str]:
        """`statements` are those of the service's own count. The tables in them are passed over."""
        read = tables_in(statements)
        parts = {part for one in set(statements) for part in _NEXT_PART.split(one.lower())}
        # Of two compared columns, one may be a tenant's.
        compared = [set(_COMPARED_WITH_A_PARAMETER.findall(part)) for part in parts]
        searched = {name for names in compared if len(names) == 1 for name in names} - {"id"}
        every = self._database.columns(tx)
        own = [one for one in every if one.table.lower() in read and one.name.lower() in searched]
        keys = {key for column in own for key in _keys_of(column)}
        tables: dict[str, list[Column]] = defaultdict(list)
        for column in every:
            if column.table.lower() not in read and not self._is_kept(column.table.lower()):
                tables[column.table_sql].append(column)
        found: Counter[str] = Counter()
        for columns in tables.values():
            named = [one for one in columns if one.name.lower() in searched or _keys_of(one) & keys]
            for column in named:
                found += _reported(column, self._search(tx, column, subjects))
            others = [column for column in columns if column not in named and not column.integer]
            found += self._search_by_sample(tx, others, subjects, searched)
        return found

    def _is_kept(self, table: str) -> bool:
        return table in self._kept or table.rpartition(".")[2] in self._kept

    def _search_by_sample(
        self, tx: Cursor, columns: Sequence[Column], subjects: Sequence[str], searched: set[str]
    ) -> Counter[str]:
        found: Counter[str] = Counter()
        if not columns:
            return found
        starts = ", ".join(f"substr({one.value_sql}, 1, {_SAMPLE_CHARACTERS})" for one in columns)
        rows = self._database.query(
            tx, f"SELECT {starts} FROM {columns[0].table_sql} LIMIT {_SAMPLE_ROWS}"
        )
        for at, column in enumerate(columns):
            texts = {_text(row[at]) for row in rows}
            documents = [text for text in texts if text.startswith(("{", "["))]
            strings = {one for text in documents for one in _strings_in(text)}
            fields = {name for text in documents for name, _ in _JSON_NUMBER.findall(text)}
            fields = {name for name in fields if name.lower() in searched}
            if self._has_a_subject(tx, texts, subjects):
                found += _reported(column, self._search(tx, column, subjects))
            if fields or self._has_a_subject(tx, strings, subjects):
                found += _reported(column, self._search_json(tx, column, subjects, fields))
        return found

    def _has_a_subject(self, tx: Cursor, texts: set[str], subjects: Sequence[str]) -> bool:
        ids = {text for text in texts if is_id(text) and not text.isdigit()}
        guarded = "SELECT 1 FROM cenotaph_guard WHERE subject IN ({}) LIMIT 1"
        return not ids.isdisjoint(subjects) or any(self._among(tx, guarded, ids))

    def _search(self, tx: Cursor, column: Column, subjects: Sequence[str]) -> Counter[str]:
        value = column.value_sql
        exact = self._database.EXACTLY.format(value)
        query = (
            f"SELECT {exact}, count(*) FROM {column.table_sql} WHERE {value} IN ({{}}) GROUP BY 1"
        )
        numbers = [int(subject) for subject in subjects if _INTEGER.fullmatch(subject)]
        rows = self._among(tx, query, numbers if column.integer else subjects)
        return Counter({_text(one): count for one, count in rows if _text(one) in subjects})

    def _search_json(
        self, tx: Cursor, column: Column, subjects: Sequence[str], fields: set[str]
    ) -> Counter[str]:
        """A number counts only in these fields. LIKE may match too much, so each row is read."""
        numbers = {subject for subject in subjects if subject.isdigit()}
        words = set(subjects) - numbers
        patterns = [f'%"{word}"%' for word in words] + [
            f'%"{field}":{form}%'
            for field in fields
            for number in numbers
            for form in (f'"{number}"', f"{number},", f"{number}}}")
        ]
        value = column.value_sql
        query = f"SELECT {value} FROM {column.table_sql} WHERE {{}}"
        like = f"replace(replace({value}, ' ', ''), '\n', '') LIKE "
        found: Counter[str] = Counter()
        for (document,) in self._among(tx, query, patterns, like, " OR "):
            text = _text(document)
            found.update(words.intersection(_strings_in(text)))
            found.update(numbers & {one for at, one in _JSON_NUMBER.findall(text) if at in fields})
        return found

    def _among(
        self, tx: Cursor, query: str, values: Collection[object], each: str = "", between: str = ","
    ) -> Iterator[Any]:
        """The query's last pair of braces stands for the values, with `each` before every one."""
        before, _, after = query.rpartition("{}")
        listed = list(values)
        for first in range(0, len(listed), _VALUES_AT_ONCE):
            some = listed[first : first + _VALUES_AT_ONCE]
            marks = between.join([each + self._database.PLACEHOLDER] * len(some))
            yield from self._database.query(tx, before + marks + after, *some)


def _strings_in(json: str) -> list[str]:
    """A field's name is left out, since it may be a word that is also someone's id."""
    return [string for string, colon in _JSON_STRING.findall(json) if not colon]


def _keys_of(column: Column) -> set[str]:
    """Two columns with one of these in common hold the same ids."""
    return {f"{column.table}.{column.name}".lower(), column.parent.replace('"', "").lower()} - {""}


def _reported(column: Column, found: Counter[str]) -> Counter[str]:
    if found:
        _LOG.warning(
            "%s.%s has a subject's id, but `count` finds no row of that subject. Add the table"
            " to `delete` and `count`, or to `kept` if its rows are to stay",
            column.table,
            column.name,
        )
    return found


def _text(value: object) -> str:
    if isinstance(value, bytes | bytearray):
        return value.decode("latin-1")
    return "" if value is None else str(value)

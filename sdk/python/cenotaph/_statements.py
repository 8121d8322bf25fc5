"""Tells from a service's own statements which tables they read."""

import re
from collections.abc import Iterator, Sequence
from typing import Any

_TABLE_READ = re.compile(r"""\b(?:from|join|table)\s+(?:["`]?(\w+)["`]?\.)?["`]?(\w+)""")
_TOKEN = re.compile(
    r"""--[^\n]*|#[^\n]*|/\*.*?\*/|'[^']*'|("[^"]*"|`[^`]*`|\[[^\]]*\]|[\w$]+|\S)""", re.DOTALL
)
_BEGINS_TABLES = {"from", "join", "straight_join"}
_ENDS_TABLES = {"select", "where", "group", "having", "window", "order", "limit", "values", "set"}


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
    """A rough list, whose digest is stored in tallies. So it must not change."""
    found = _TABLE_READ.findall(" ".join(set(statements)).lower())
    return {table for _, table in found} | {f"{at}.{table}" for at, table in found if at}


def tables_read(statements: Sequence[str]) -> set[str]:
    """In lower case, and with a schema only where the statement gives one."""
    return {name for statement in set(statements) for name in _read_by(statement.lower())}


def histories_read(statements: Sequence[str]) -> set[str]:
    """The tables that are read with all their history, by their names alone."""
    found = set()
    for statement in set(statements):
        words = list(filter(None, _TOKEN.findall(statement.lower())))
        for at, word in enumerate(words):
            if words[at + 1 : at + 4] == ["for", "system_time", "all"]:
                found.add(word.strip("`"))
    return found


def _subquery_names(words: Sequence[str]) -> Iterator[int]:
    """The place of each name in `name [(columns)] AS [[NOT] MATERIALIZED] (`."""
    bracket = 0
    for at, word in enumerate(words[:-2]):
        if word == "(":
            bracket = at
        elif word == "as" and words[at + 1] in ("(", "not", "materialized"):
            yield (bracket if words[at - 1] == ")" else at) - 1


def _read_by(statement: str) -> Iterator[str]:
    words = ["", *filter(None, _TOKEN.findall(statement)), "", ""]
    names = [word.strip('"`[]') for word in words]
    subqueries = {names[at] for at in _subquery_names(words)}
    # For each open bracket, whether it has had a SELECT, and whether its list of tables has begun.
    selects, lists = [False], [False]
    expected = False
    for at, word in enumerate(words[:-2]):
        if word == "(":
            selects.append(expected)
            lists.append(expected)
        elif word == ")" and len(lists) > 1:
            del selects[-1], lists[-1]
        elif word in _BEGINS_TABLES and selects[-1] and words[at - 1] != "distinct":
            lists[-1] = expected = True
        elif word in _ENDS_TABLES:
            selects[-1] |= word == "select"
            lists[-1] = expected = False
        elif word == ",":
            expected = lists[-1]
        elif expected:
            expected = False
            if words[at + 1] == ".":
                yield f"{names[at]}.{names[at + 2]}"
            elif names[at] not in subqueries:
                yield names[at]

"""`cenotaph check-service` passes the library, and fails each known mistake."""

import json
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
from conftest import Connect
from mongo_shop import MongoShop
from rig import TOKEN, command, ports, serving, unique
from shop import Shop

import cenotaph
from cenotaph import Cursor
from cenotaph.database import Purpose, SqlDatabase
from cenotaph.web import Wsgi

NewDatabase = Callable[[type[SqlDatabase]], Connect]


def failures(deploy: Callable[[cenotaph.Gate], Wsgi], folder: Path, sound: bool) -> dict[str, str]:
    port, gate_port = ports(), ports()
    gate = cenotaph.Gate("shop", [f"http://127.0.0.1:{gate_port}"], "any", timeout_s=10)
    (folder / "token").write_text(TOKEN)
    with serving(deploy(gate), port):
        printed = command(
            *("check-service", f"http://127.0.0.1:{port}", "--gate-port", gate_port),
            *("--token-file", folder / "token", "--json"),
            exit_code=0 if sound else 1,
        )
    report = json.loads(printed)
    assert report["level"] == ("fenced" if sound else None)
    return {one["check"]: one["failure"] for one in report["checks"] if one["failure"]}


@pytest.mark.parametrize("kind", [cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL])
def test_the_library_earns_fenced(
    kind: type[SqlDatabase], new_database: NewDatabase, tmp_path: Path
) -> None:
    connect = new_database(kind)
    keeps = kind is cenotaph.SQLite
    assert not failures(lambda gate: Shop(gate, kind, connect, keeps).application(), tmp_path, True)


class PlainRead(cenotaph.PostgreSQL):
    READ_LOCK = ""
    SERVER = None  # type: ignore[assignment]

    def lock_guard(self, tx: Cursor, subject: str) -> int:
        return self._guard(tx, subject, self.READ_LOCK)

    def set_guard(self, tx: Cursor, subject: str, generation: int) -> None:
        self.run(tx, self.UPSERT, subject)
        super().set_guard(tx, subject, generation)


class SelectForUpdate(PlainRead):
    READ_LOCK = " FOR UPDATE"


class RepeatableReadSweep(cenotaph.MySQL):
    SERVER = None  # type: ignore[assignment]
    BEGIN = {
        **cenotaph.MySQL.BEGIN,
        Purpose.SWEEP: [s for s in cenotaph.MySQL.BEGIN[Purpose.SWEEP] if "ISOLATION" not in s],
    }


class UnfairShare(cenotaph.PostgreSQL):
    def stop_sharing(self, tx: Cursor, subject: str) -> None:
        pass


class DefaultCollation(cenotaph.MySQL):
    SERVER = None  # type: ignore[assignment]
    PREPARE = [s.replace("VARBINARY", "VARCHAR") for s in cenotaph.MySQL.PREPARE]


@pytest.mark.parametrize(
    ("kind", "check", "words"),
    [
        (PlainRead, "open transactions", "an erased subject has"),
        (SelectForUpdate, "open transactions", "an erased subject has"),
        (RepeatableReadSweep, "neighbours", "READ COMMITTED"),
        (UnfairShare, "local fence: busy subject", "starves"),
        (DefaultCollation, "look-alike ids", "Ann fenced ann"),
    ],
)
def test_a_mistake_earns_nothing(
    kind: type[SqlDatabase], check: str, words: str, new_database: NewDatabase, tmp_path: Path
) -> None:
    connect = new_database(kind)
    found = failures(lambda gate: Shop(gate, kind, connect).application(), tmp_path, False)
    assert words in found.get(check, ""), found


@pytest.mark.parametrize("bumps", [True, False])
def test_a_mongodb_upsert_must_change_the_guard(bumps: bool, mongodb: Any, tmp_path: Path) -> None:
    found = failures(MongoShop(mongodb[unique("shop")], bumps).application, tmp_path, bumps)
    assert ("an erased subject has" in found.get("open transactions", "")) != bumps, found

"""Every table is read by `count`, kept or impersonal."""

import json
import subprocess
from collections.abc import Collection, Sequence
from datetime import datetime, timezone
from typing import Any

import pytest
from rig import COMMAND, RunningCluster, command, ports, serving, soon, unique
from shop import Shop
from test_service import NewDatabase, joined

import cenotaph
from cenotaph.database import Purpose, SqlDatabase
from cenotaph.tables import UnlistedTables

NO_GATE = cenotaph.Gate("shop", [], "any")
EVERY_KIND = pytest.mark.parametrize("kind", [cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL])
BOTH = "SELECT count(*) FROM orders JOIN notes USING (customer)"


def execute(shop: Shop, *statements: str) -> None:
    with shop.database.transaction(Purpose.WRITE) as tx:
        for statement in statements:
            tx.execute(statement)


def recheck(cluster: RunningCluster, subject: str) -> None:
    """Its exit code says what was known before this count."""
    subprocess.run([COMMAND, "recheck", subject, "--dir", cluster.dir], capture_output=True)


def unlisted(
    shop: Shop, query: str = BOTH, kept: Any = (), impersonal: Collection[str] = ()
) -> Sequence[str]:
    def count(tx: cenotaph.Cursor, subject: str) -> int:
        tx.execute(query)
        return int(tx.fetchall()[0][0])

    service = cenotaph.Service(
        NO_GATE, shop.database, delete=shop.delete, count=count, kept=kept, impersonal=impersonal
    )
    try:
        service.answer_count(["7"])
    except UnlistedTables as error:
        return error.tables
    return []


def test_kept_rows_are_on_the_certificate_until_they_go(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, port = unique("shop"), unique("ann"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite), keeps=True)
    with serving(shop.application(), port), joined(cluster, name, port):
        shop.write(ann)
        assert "1 row kept until its owner deletes" in cluster.run("erase", ann, "--dry-run")
        said = command("erase", ann, "--yes", "--wait", "--dir", cluster.dir, exit_code=7)
        assert "keeps rows until they are deleted" in said
        erasure = cluster.authority.erase(ann).id
        signed = cluster.authority.certificate(erasure)
        kept = {"store": name, "table": "ledger", "rows": 1, "why": "Tax law", "until": None}
        assert (json.loads(signed)["state"], json.loads(signed)["retained"]) == ("settled", [kept])
        assert shop.stored(ann) == 0
        assert cluster.erase(unique("bo")).state == "complete"
        command("hold", "place", ann, "--reason", "A court", "--dir", cluster.dir, exit_code=4)
        with pytest.raises(cenotaph.Problem, match="keeps rows"):
            cluster.authority.reopen(ann)

        execute(shop, "DELETE FROM ledger")
        recheck(cluster, ann)
        soon(lambda: cluster.authority.erasure(erasure).state == "complete")
        cluster.authority.reopen(ann)
        shop.write(ann, 3)
        assert cluster.authority.erasure(erasure).state == "complete"


def test_no_write_passes_kept_rows_off_as_new(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, port = unique("shop"), unique("ann"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite), keeps=True)
    with serving(shop.application(), port), joined(cluster, name, port):
        erasure = cluster.erase(ann).id
        cluster.authority.reopen(ann)
        execute(shop, f"INSERT INTO ledger VALUES ('restored', '{ann}')")

        with pytest.raises(cenotaph.Unavailable, match="kept rows from before"):
            shop.write(ann, 3)
        assert shop.service.read(ann, lambda tx: shop.count_kept(tx, ann)).value is None
        recheck(cluster, ann)
        soon(lambda: cluster.authority.erasure(erasure).details["retained"])


def test_no_erasure_completes_beside_an_unlisted_table(
    new_database: NewDatabase, cluster: RunningCluster, caplog: pytest.LogCaptureFixture
) -> None:
    name, port = unique("shop"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite))
    with serving(shop.application(), port), joined(cluster, name, port):
        earlier = cluster.erase(unique("bo")).id
        execute(shop, "CREATE TABLE letters AS SELECT '7' AS sent_to")
        soon(lambda: cluster.authority.erasure(earlier).state == "partial")
        erasure = cluster.authority.erase(unique("ann")).id
        soon(lambda: "letters" in str(cluster.authority.erasure(erasure).details))
        assert cluster.authority.erasure(erasure).state == "partial"
        assert "letters" in caplog.text

        execute(shop, "DROP TABLE letters")
        assert cluster.authority.wait(earlier).state == "complete"
        assert cluster.authority.wait(erasure).state == "complete"


def test_a_withdrawn_confirmation_dates_no_answer(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, port = unique("shop"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite))
    with serving(shop.application(), port), joined(cluster, name, port):
        cluster.run("store", "pause", "jobs")
        try:
            erasure = cluster.authority.erase(unique("ann")).id
            soon(lambda: cluster.authority.erasure(erasure).pending_stores == ["jobs"])
            execute(shop, "CREATE TABLE letters (sent_to TEXT)")
            soon(lambda: name in cluster.authority.erasure(erasure).pending_stores)
        finally:
            cluster.run("store", "resume", "jobs")
        soon(lambda: cluster.authority.erasure(erasure).pending_stores == [name])
        assert cluster.authority.erasure(erasure).details["first_answered_at"] is None

        def answered_after(statement: str, pending: list[str]) -> object:
            execute(shop, statement)
            soon(lambda: cluster.authority.erasure(erasure).pending_stores == pending)
            return cluster.authority.erasure(erasure).details["first_answered_at"]

        mended = datetime.now(timezone.utc)
        first = answered_after("DROP TABLE letters", [])
        assert datetime.fromisoformat(str(first).replace("Z", "+00:00")) >= mended
        assert answered_after("CREATE TABLE letters (sent_to TEXT)", [name]) == first
        assert answered_after("DROP TABLE letters", []) == first


@EVERY_KIND
def test_only_the_tables_of_migration_tools_need_no_listing(
    kind: type[SqlDatabase], new_database: NewDatabase
) -> None:
    shop = Shop(NO_GATE, kind, new_database(kind))
    tables = "django_migrations schema_migrations _prisma_migrations django_session ledger Rates"
    execute(shop, *(f"CREATE TABLE {table} (customer TEXT)" for table in tables.split()))
    ledger = cenotaph.Kept("ledger", "Tax law", shop.count_kept)

    assert unlisted(shop, impersonal=["Rates"]) == ["django_session", "ledger"]
    assert unlisted(shop, kept=["ledger"], impersonal=["django_session", "rates"]) == ["ledger"]
    assert unlisted(shop, kept=[ledger], impersonal=["django_session", "rates"]) == []


@EVERY_KIND
def test_a_table_is_read_only_if_a_statement_takes_rows_from_it(
    kind: type[SqlDatabase], new_database: NewDatabase
) -> None:
    shop = Shop(NO_GATE, kind, new_database(kind))
    for query in (
        "SELECT count(*) FROM orders o, notes AS n",
        "SELECT (SELECT count(*) FROM orders) + (SELECT count(*) FROM\nnotes)",
        "SELECT count(*) FROM (SELECT id, customer FROM orders) o, notes",
        "SELECT count(*) FROM (orders JOIN notes ON orders.id = notes.id)",
    ):
        assert unlisted(shop, query) == [], query
    for query in (
        "SELECT count(*) FROM orders -- and later from notes",
        "SELECT count(*) FROM orders /* join notes */ WHERE id <> 'from notes'",
        "SELECT count(*) FROM (SELECT id, id AS notes FROM orders ORDER BY id, notes) o",
        "WITH notes AS (SELECT id FROM orders) SELECT count(*) FROM notes",
        "WITH notes (n, m) AS (SELECT id, id FROM orders) SELECT count(*) FROM notes",
    ):
        assert unlisted(shop, query) == ["notes"], query
    for how in () if kind is cenotaph.MySQL else ("MATERIALIZED", "NOT MATERIALIZED"):
        query = f"WITH notes(n) AS {how} (SELECT id FROM orders) SELECT count(*) FROM notes"
        assert unlisted(shop, query) == unlisted(shop, query.replace("(n)", "")) == ["notes"]


def test_schemas_are_compared(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.PostgreSQL, new_database(cenotaph.PostgreSQL))
    execute(
        shop,
        "CREATE SCHEMA archive; CREATE TABLE archive.notes (LIKE notes)",
        "CREATE SCHEMA other; CREATE TABLE other.notes (); CREATE TABLE other.cenotaph_guard ()",
    )
    assert unlisted(shop, impersonal=["notes"]) == ["archive.notes"]
    assert unlisted(shop, BOTH.replace("notes", "archive.notes")) == ["notes"]
    assert unlisted(shop, impersonal=["archive.notes"]) == []
    assert unlisted(shop, impersonal=["archive.*"]) == []


def test_postgresql_follows_views_and_partitions(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.PostgreSQL, new_database(cenotaph.PostgreSQL))
    execute(
        shop,
        "CREATE TABLE calls (LIKE notes) PARTITION BY LIST (customer)",
        "CREATE TABLE calls_rest PARTITION OF calls DEFAULT",
        "CREATE VIEW every AS TABLE orders UNION TABLE notes UNION TABLE calls",
        "CREATE MATERIALIZED VIEW copied AS TABLE notes",
    )
    assert unlisted(shop, "SELECT count(*) FROM every") == ["copied"]


def test_a_text_index_is_one_table(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.SQLite, new_database(cenotaph.SQLite))
    execute(shop, "CREATE VIRTUAL TABLE words USING fts5(customer)")
    assert unlisted(shop) == ["words"]

"""Rows that came past the library, or that the service's own queries miss."""

import json
from collections.abc import Iterator
from contextlib import suppress

import pytest
from rig import RunningCluster, ports, serving, soon, unique
from shop import Shop
from test_service import NewDatabase, joined

import cenotaph
from cenotaph.database import Purpose, SqlDatabase

NO_GATE = cenotaph.Gate("shop", [], "any")


@pytest.fixture(params=[cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL])
def shop(
    request: pytest.FixtureRequest, new_database: NewDatabase, cluster: RunningCluster
) -> Iterator[Shop]:
    name, port = unique("shop"), ports()
    shop = Shop(cluster.app.gate(name), request.param, new_database(request.param))
    with serving(shop.application(), port), joined(cluster, name, port):
        yield shop


def reopened(shop: Shop, cluster: RunningCluster) -> str:
    ann = unique("ann")
    shop.write(ann)
    cluster.erase(ann)
    cluster.authority.reopen(ann)
    shop.write(ann, 3)
    return ann


def test_old_rows_that_are_restored_alone_are_not_shown(
    shop: Shop, cluster: RunningCluster
) -> None:
    ann = reopened(shop, cluster)
    with shop.service.write(ann, 3) as tx:
        shop.run(tx, "INSERT INTO notes VALUES ('new', ?), ('newer', ?)", ann, ann)
        told = tx
    assert told.rowcount in (2, -1), "The tally has changed the caller's results"
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "INSERT INTO notes VALUES ('erased', ?)", ann)

    with pytest.raises(cenotaph.Unavailable, match="accept_rows"):
        shop.shown(ann)
    with pytest.raises(cenotaph.Unavailable, match="accept_rows"):
        shop.write(ann, 3)
    with pytest.raises(cenotaph.Unavailable, match="accept_rows"):
        shop.service.answer_export(ann, "")
    soon(lambda: "write_refused" in cluster.run("audit", ann, "--json"))

    shop.service.accept_rows(ann)
    assert shop.shown(ann) == 5
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "DELETE FROM notes")
    assert shop.shown(ann) == 1


@pytest.mark.parametrize("shop", [cenotaph.SQLite], indirect=True)
@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="outer-15")
def test_nor_are_those_that_replace_as_many_new_ones(shop: Shop, cluster: RunningCluster) -> None:
    ann = reopened(shop, cluster)
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "DELETE FROM notes")
        shop.run(tx, "INSERT INTO notes VALUES ('erased', ?)", ann)
    with suppress(cenotaph.Unavailable):
        if shop.shown(ann) != 1:
            pytest.fail("An erased row is shown")


def test_a_subject_who_was_reopened_before_the_store_joined_has_a_tally_too(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, port = unique("shop"), unique("ann"), ports()
    cluster.erase(ann)
    cluster.authority.reopen(ann)
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite))

    def written() -> bool:
        with suppress(cenotaph.Unavailable):
            shop.write(ann, 3)
        return shop.stored(ann) > 0

    with serving(shop.application(), port), joined(cluster, name, port):
        soon(written)
        with shop.database.transaction(Purpose.WRITE) as tx:
            shop.fill(tx, ann)
        with pytest.raises(cenotaph.Unavailable, match="accept_rows"):
            shop.shown(ann)


def test_so_has_one_whose_rows_were_called_new(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.fill(tx, "ann")
    assert shop.service.answer_erase("", "called new", "", 0, [("ann", 3)])
    assert shop.service.answer_export("ann", "")

    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.fill(tx, "ann")
    with pytest.raises(cenotaph.Unavailable, match="accept_rows"):
        shop.service.answer_export("ann", "")


def test_no_erasure_completes_beside_a_forgotten_table(
    shop: Shop, cluster: RunningCluster, caplog: pytest.LogCaptureFixture
) -> None:
    ann = unique("ann")
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "CREATE TABLE letters (sent_to VARCHAR(128))")
    with shop.service.write(ann) as tx:
        shop.run(tx, "INSERT INTO letters VALUES (?)", ann)

    erasure = cluster.authority.erase(ann).id
    soon(lambda: "found 1 row" in str(cluster.authority.erasure(erasure).details))
    assert cluster.authority.erasure(erasure).state == "partial"
    assert "letters.sent_to" in caplog.text
    assert cluster.erase(unique("bo")).state == "complete"


@pytest.mark.parametrize("kind", [cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL])
def test_only_columns_of_subjects_are_searched(
    kind: type[SqlDatabase], new_database: NewDatabase
) -> None:
    shop = Shop(NO_GATE, kind, new_database(kind))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "CREATE TABLE calls (id INT, customer INT, caller TEXT, minutes TEXT)")
        shop.database.lock_guard(tx, "bo")
        for _ in range(300):
            shop.run(tx, "INSERT INTO calls VALUES (7, 1, 'bo', '7')")
        shop.run(tx, "INSERT INTO calls VALUES (7, 8, 'ann', '7')")
        shop.run(tx, "INSERT INTO notes VALUES ('cy', 'bo')")

    subjects = ["ann", "Ann", "7", "8", "cy"]
    assert counted(shop.service, *subjects) == [1, 0, 0, 1, 0]
    keeping = cenotaph.Service(
        NO_GATE, shop.database, delete=shop.delete, count=shop.count, kept=["calls"]
    )
    assert not any(counted(keeping, *subjects))


@pytest.mark.parametrize("kind", [cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL])
def test_a_foreign_key_shows_which_numbers_are_subjects(
    kind: type[SqlDatabase], new_database: NewDatabase
) -> None:
    shop = Shop(NO_GATE, kind, new_database(kind))
    link = "({0} INT, size INT, FOREIGN KEY ({0}) REFERENCES people (id))"
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "CREATE TABLE people (id INT PRIMARY KEY)")
        shop.run(tx, "CREATE TABLE carts " + link.format("owner"))
        shop.run(tx, "CREATE TABLE gifts " + link.format("giver"))
        shop.run(tx, "INSERT INTO people VALUES (7), (8), (9)")
        shop.run(tx, "INSERT INTO gifts VALUES (7, 8)")

    def count(tx: cenotaph.Cursor, subject: str) -> int:
        query = "SELECT count(*) FROM carts WHERE owner = ?"
        return int(shop.run(tx, query, int(subject)).fetchone()[0])

    for kept, rows in ((["people"], [1, 0]), ([], [2, 1])):
        service = cenotaph.Service(
            NO_GATE, shop.database, delete=shop.delete, count=count, kept=kept
        )
        assert counted(service, "7", "8") == rows


@pytest.mark.parametrize("kind", [cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL])
def test_ids_are_found_in_json(kind: type[SqlDatabase], new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, kind, new_database(kind))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "CREATE TABLE events (body JSON, note TEXT)")
        body, note = json.dumps({"size": 8, "customer": 7}, indent=1), '[{"to": "ann", "n": "9"}]'
        shop.run(tx, "INSERT INTO events VALUES (?, ?)", body, note)

    assert counted(shop.service, "7", "ann", "8", "9", "Ann", "a_n", "to") == [1, 1, 0, 0, 0, 0, 0]


def test_other_schemas_are_searched_unless_they_have_guards(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.PostgreSQL, new_database(cenotaph.PostgreSQL))
    with shop.database.transaction(Purpose.WRITE) as tx:
        tx.execute(
            "CREATE SCHEMA archive; CREATE TABLE archive.notes AS SELECT 'ann' AS customer;"
            " CREATE SCHEMA other; CREATE TABLE other.notes AS SELECT 'bo' AS customer;"
            " CREATE TABLE other.cenotaph_guard ()"
        )

    assert counted(shop.service, "ann", "bo") == [1, 0]
    keeping = cenotaph.Service(
        NO_GATE, shop.database, delete=shop.delete, count=shop.count, kept=["archive.notes"]
    )
    assert counted(keeping, "ann") == [0]


def test_each_part_of_one_statement_names_a_column(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "CREATE TABLE visits AS SELECT CAST(7 AS INT) AS customer")

    def count(tx: cenotaph.Cursor, subject: str) -> int:
        query = """SELECT (SELECT count(*) FROM orders WHERE id = ?)
            + (SELECT count(*) FROM notes WHERE customer = ?)"""
        return int(shop.run(tx, query, subject, subject).fetchone()[0])

    service = cenotaph.Service(NO_GATE, shop.database, delete=shop.delete, count=count)
    assert counted(service, "7") == [1]


@pytest.mark.parametrize("kind", [cenotaph.SQLite, cenotaph.MySQL])
def test_an_id_is_found_beside_another_case_of_it(
    kind: type[SqlDatabase], new_database: NewDatabase
) -> None:
    shop = Shop(NO_GATE, kind, new_database(kind))
    collation = "COLLATE NOCASE" if kind is cenotaph.SQLite else ""
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, f"CREATE TABLE tags (customer VARCHAR(128) {collation})")
        shop.run(tx, "INSERT INTO tags VALUES ('Bob'), ('bob')")
    assert counted(shop.service, "bob", "BOB") == [1, 0]


def test_a_policy_on_another_table_fails_no_count(new_database: NewDatabase) -> None:
    connect, role = new_database(cenotaph.PostgreSQL), unique("app")
    with cenotaph.PostgreSQL(connect).transaction(Purpose.WRITE) as tx:
        tx.execute(
            f"CREATE ROLE {role}; GRANT CREATE ON SCHEMA public TO {role};"
            f" CREATE TABLE plans AS SELECT 'a' AS tenant; GRANT SELECT ON plans TO {role};"
            " ALTER TABLE plans ENABLE ROW LEVEL SECURITY;"
            " CREATE POLICY own ON plans USING (tenant = current_setting('app.tenant'))"
        )

    def as_app() -> object:
        connection = connect()
        connection.execute(f"SET ROLE {role}")
        connection.commit()
        return connection

    assert counted(Shop(NO_GATE, cenotaph.PostgreSQL, as_app).service, "ann") == [0]


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="outer-16")
def test_a_number_is_found_under_a_name_that_count_does_not_use(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "CREATE TABLE letters AS SELECT '7' AS sent_to")
    if counted(shop.service, "7") == [0]:
        pytest.fail("The count is zero, and a row is left")


def test_a_table_that_is_named_like_a_column_is_searched(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "CREATE TABLE customer AS SELECT 'ann' AS id")
    assert counted(shop.service, "ann") == [1]


def test_a_tenants_number_is_not_taken_for_a_subject(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "ALTER TABLE notes ADD tenant INT")
        shop.run(tx, "CREATE TABLE prices AS SELECT CAST(7 AS INT) AS tenant")

    def count(tx: cenotaph.Cursor, subject: str) -> int:
        query = "SELECT count(*) FROM notes WHERE tenant = ? AND customer = ?"
        return int(shop.run(tx, query, 7, subject).fetchone()[0])

    service = cenotaph.Service(NO_GATE, shop.database, delete=shop.delete, count=count)
    if counted(service, "7") != [0]:
        pytest.fail("The tenant's price counts as the subject's")


def test_a_wider_count_is_not_taken_for_a_restore(new_database: NewDatabase) -> None:
    shop = Shop(NO_GATE, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "INSERT INTO cenotaph_guard VALUES ('ann', 3)")
        shop.fill(tx, "ann")
    narrow = cenotaph.Service(NO_GATE, shop.database, delete=shop.delete, count=lambda tx, _: 1)
    narrow.accept_rows("ann")
    assert shop.service.answer_export("ann", "")

    shop.service.accept_rows("ann")
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.fill(tx, "ann")
    with pytest.raises(cenotaph.Unavailable):
        shop.service.answer_export("ann", "")


def counted(service: cenotaph.Service[cenotaph.Cursor], *subjects: str) -> list[int]:
    return [one["rows"] for one in service.answer_count(subjects)["results"]]

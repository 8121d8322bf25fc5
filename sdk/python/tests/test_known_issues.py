"""Open bugs of fenced services. Each test is expected to fail until its bug is fixed."""

from collections.abc import Iterator

import pytest
from rig import RunningCluster, ports, serving, unique
from shop import Shop
from test_service import NewDatabase, joined

import cenotaph
from cenotaph.database import Purpose


@pytest.fixture
def shop(new_database: NewDatabase, cluster: RunningCluster) -> Iterator[Shop]:
    name, port = unique("shop"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite))
    with serving(shop.application(), port), joined(cluster, name, port):
        yield shop


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="outer-15")
def test_old_rows_that_are_restored_alone_stay_hidden(shop: Shop, cluster: RunningCluster) -> None:
    ann = unique("ann")
    shop.write(ann)
    with shop.database.transaction(Purpose.READ) as tx:
        (old,) = shop.run(tx, "SELECT * FROM notes").fetchall()
    cluster.erase(ann)
    cluster.authority.reopen(ann)
    shop.write(ann, 3)
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.run(tx, "INSERT INTO notes VALUES (?, ?)", *old)
    if shop.shown(ann) != 2:
        pytest.fail("An erased row is shown")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="outer-16")
def test_no_erasure_completes_beside_a_forgotten_table(shop: Shop, cluster: RunningCluster) -> None:
    ann = unique("ann")
    with shop.service.write(ann) as tx:
        shop.run(tx, "CREATE TABLE letters AS SELECT ? AS customer", ann)
    state = cluster.erase(ann).state
    with shop.database.transaction(Purpose.READ) as tx:
        left = shop.run(tx, "SELECT * FROM letters").fetchall()
    if state == "complete" and left:
        pytest.fail("The erasure is complete, and a row is left")

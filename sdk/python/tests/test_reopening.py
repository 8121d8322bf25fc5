"""A reopened subject's first write, which finds a guard below its generation."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest
from rig import PATIENCE_S, RunningCluster, ports, serving, soon, unique
from shop import Shop
from test_service import NewDatabase, joined

import cenotaph
from cenotaph.database import Purpose


def test_rows_from_an_old_writer_are_neither_deleted_nor_hidden(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, bo, port = unique("shop"), unique("ann"), unique("bo"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite))
    with joined(cluster, name, port, "counted"):
        with serving(shop.application(), port):
            for subject in (ann, bo):
                cluster.erase(subject)
                cluster.authority.reopen(subject)
        with shop.database.transaction(Purpose.WRITE) as tx:
            shop.fill(tx, ann)

        # The service no longer answers the hubs, as when its only worker is busy with this write.
        shop.write(bo, 3)
        with pytest.raises(cenotaph.Unavailable, match="unknown age"):
            shop.write(ann, 3)
        with pytest.raises(cenotaph.Unavailable, match="unknown age"):
            shop.shown(ann)
        assert (shop.stored(ann), shop.shown(bo)) == (2, 2)
        soon(lambda: "write_refused" in cluster.run("audit", ann, "--json"))


def test_a_hub_that_does_not_date_rows_lets_none_be_deleted(new_database: NewDatabase) -> None:
    def hub(environ: Any, start_response: Any) -> list[bytes]:
        asked = json.loads(environ["wsgi.input"].read(int(environ["CONTENT_LENGTH"])))
        verdict = {"accepted": True, "reason": None, "expected_generation": 3}
        reads = [{"generation": 3, "erased": False} for _ in asked["reads"]]
        body = json.dumps({"writes": [verdict for _ in asked["writes"]], "reads": reads}).encode()
        start_response("200 OK", [("Content-Length", str(len(body)))])
        return [body]

    port = ports()
    gate = cenotaph.Gate("shop", [f"http://127.0.0.1:{port}"], "any")
    shop = Shop(gate, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with shop.database.transaction(Purpose.WRITE) as tx:
        shop.fill(tx, "ann")
    with serving(hub, port), pytest.raises(cenotaph.Unavailable, match="unknown age"):
        shop.write("ann", 3)
    assert shop.stored("ann") == 2


def test_two_first_writes_do_not_block_each_other_on_mysql(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, subjects, port = unique("shop"), [unique("ann"), unique("bo")], ports()
    shop = Shop(cluster.app.gate(name), cenotaph.MySQL, new_database(cenotaph.MySQL))
    both_begun = threading.Barrier(2, timeout=PATIENCE_S)

    def write(subject: str) -> None:
        with shop.service.write(subject, 3) as tx:
            both_begun.wait()
            shop.fill(tx, subject)

    with serving(shop.application(), port), joined(cluster, name, port):
        for subject in subjects:
            cluster.erase(subject)
            cluster.authority.reopen(subject)
        with ThreadPoolExecutor(2) as threads:
            list(threads.map(write, subjects))
        assert [shop.shown(subject) for subject in subjects] == [2, 2]

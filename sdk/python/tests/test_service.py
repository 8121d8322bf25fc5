"""Services on real databases, joined to a real cluster."""

import json
import random
import shutil
import sqlite3
import subprocess
import sys
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from conftest import Connect
from rig import PATIENCE_S, TOKEN, RunningCluster, listening, ports, serving, soon, unique
from shop import Shop

import cenotaph
from cenotaph.database import Purpose, SqlDatabase

NewDatabase = Callable[[type[SqlDatabase]], Connect]


@contextmanager
def joined(cluster: RunningCluster, name: str, port: int, level: str = "fenced") -> Iterator[None]:
    cluster.join(name, port, level)
    try:
        yield
    finally:
        cluster.retire(name)


@pytest.mark.parametrize("kind", [cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL])
def test_a_customer_is_exported_erased_restored_and_reopened(
    kind: type[SqlDatabase], new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, bo, port = unique("shop"), unique("ann"), unique("bo"), ports()
    shop = Shop(cluster.app.gate(name), kind, new_database(kind))
    with serving(shop.application(), port), joined(cluster, name, port):
        with shop.service.write_all({ann: 1, bo: 1}) as tx:
            shop.fill(tx, bo)
            for _ in range(300):
                shop.fill(tx, ann)
        with pytest.raises(ZeroDivisionError), shop.service.write(bo) as tx:
            shop.fill(tx, bo)
            raise ZeroDivisionError
        assert len({row.key for row in cluster.authority.export(ann)}) == 600
        shop.backup()

        assert cluster.erase(ann).details["stores"][name]["rows_removed"] == 600
        assert (shop.stored(ann), shop.shown(bo)) == (0, 2)
        with pytest.raises(cenotaph.Refused, match="erased"):
            with shop.service.write_all({ann: 1, bo: 1}):
                pytest.fail("The transaction began")

        cluster.authority.reopen(ann)
        shop.restore()
        assert shop.shown(ann) == 0
        shop.write(ann, 3)
        assert (shop.stored(ann), shop.shown(ann)) == (2, 2)
        with pytest.raises(cenotaph.Refused, match="stale_generation"):
            shop.write(ann, 1)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_write_that_reached_no_hub_is_audited_later(
    restarts: bool, new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, port = unique("shop"), unique("ann"), ports()
    hubs = {
        node["name"]: node["http"] for node in cluster.file["nodes"] if node.get("store") == "(hub)"
    }
    hasty = cenotaph.Gate(name, list(hubs.values()), cluster.file["tokens"]["writer"], timeout_s=2)
    shop = Shop(hasty, cenotaph.SQLite, new_database(cenotaph.SQLite))

    def written() -> bool:
        with suppress(cenotaph.Unavailable):
            shop.write(ann)
        return shop.stored(ann) > 0

    with serving(shop.application(), port), joined(cluster, name, port):
        with cluster.without(*hubs):
            soon(lambda: not any(listening(int(url.rsplit(":", 1)[1])) for url in hubs.values()))
            assert not written()
            with pytest.raises(cenotaph.Unavailable):
                shop.write(unique("malformed"), -1)
        # Another process, which has only the database.
        restarted = cenotaph.Service(
            cluster.app.gate(name), shop.database, delete=shop.delete, count=shop.count
        )

        def audited() -> bool:
            with suppress(cenotaph.Unavailable):
                (restarted if restarts else shop.service).read(ann, lambda tx: None)
            return "write_refused" in cluster.run("audit", ann, "--json")

        soon(audited)
        soon(written)


@pytest.mark.parametrize(
    ("kind", "query", "limit"),
    [
        (cenotaph.PostgreSQL, "SHOW idle_in_transaction_session_timeout", "30s"),
        (cenotaph.MySQL, "SELECT @@wait_timeout", 30),
    ],
)
def test_the_server_ends_a_sweep_that_falls_silent(
    kind: type[SqlDatabase], query: str, limit: object, new_database: NewDatabase
) -> None:
    with kind(new_database(kind)).transaction(Purpose.SWEEP) as tx:
        tx.execute(query)
        assert tx.fetchone() == (limit,)


def test_autocommit_is_refused(new_database: NewDatabase) -> None:
    connect = new_database(cenotaph.PostgreSQL)

    def autocommitting() -> Any:
        connection = connect()
        connection.autocommit = True
        return connection

    with pytest.raises(ValueError, match="autocommit"):
        cenotaph.PostgreSQL(autocommitting).prepare()


@dataclass(frozen=True)
class Event:
    """One call of a client's, from just before it was made."""

    began: float
    subject: str
    what: str


class History:
    """Late workers write and read while their customers are erased."""

    def __init__(self, shop: Shop) -> None:
        self.shop = shop
        self.events: list[Event] = []
        self.acknowledged: dict[str, float] = {}
        self.targets = [unique("target")]

    @contextmanager
    def traffic(self) -> Iterator[None]:
        over = threading.Event()

        def work(seed: int) -> None:
            chance = random.Random(seed)
            while not over.wait(0.01):
                self._call(chance.choice(["bystander", *self.targets[-3:]]), chance)

        with ThreadPoolExecutor(6) as threads:
            workers = [threads.submit(work, seed) for seed in range(6)]
            try:
                yield
            finally:
                over.set()
            for worker in workers:
                worker.result()

    def erase_next(self, cluster: RunningCluster) -> cenotaph.Erasure:
        subject = self.targets[-1]
        soon(lambda: self.shop.stored(subject))
        self.targets.append(unique("target"))
        erasure = cluster.authority.erase(subject)
        self.acknowledged[subject] = time.monotonic()
        return erasure

    def violations(self) -> list[Event]:
        return [
            event
            for event in self.events
            if event.what in ("stored", "shown")
            and event.began > self.acknowledged.get(event.subject, float("inf"))
        ]

    def _call(self, subject: str, chance: random.Random) -> None:
        began = time.monotonic()
        if chance.random() < 0.3:
            what = "shown" if self.shop.shown(subject) else "hidden"
        else:
            try:
                with self.shop.service.write(subject) as tx:
                    self.shop.fill(tx, subject)
                    time.sleep(chance.random() * 0.03)
                what = "stored"
            except cenotaph.Refused:
                what = "refused"
        self.events.append(Event(began, subject, what))


def test_a_mysql_service_survives_a_race_an_outage_and_a_restore(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, port = unique("shop"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.MySQL, new_database(cenotaph.MySQL))
    history = History(shop)
    calls: Counter[str] = Counter()
    answer = shop.application()

    def counting(environ: dict[str, Any], start_response: Any) -> Iterable[bytes]:
        calls[environ["PATH_INFO"]] += 1
        return answer(environ, start_response)

    piled = [f"{name}-{i}" for i in range(9000)]
    with joined(cluster, name, port):
        with shop.service.write_all(dict.fromkeys(piled[::10], 1)) as tx:
            for subject in piled[::10]:
                shop.fill(tx, subject)
        with history.traffic():
            with serving(counting, port), cluster.without("hub-0"):
                for _ in range(20):
                    raced = cluster.authority.wait(history.erase_next(cluster).id, PATIENCE_S)
                    assert shop.stored(raced.subject) == 0
                shop.backup()
                kept = shop.stored(piled[0])

            cluster.authority.erase_many(piled)
            waiting = history.erase_next(cluster)
            soon(lambda: cluster.authority.erasure(waiting.id).pending_stores == [name])
            assert (shop.stored(piled[0]), shop.shown(piled[0])) == (kept, 0)

            calls.clear()
            with serving(counting, port):
                for subject in (piled[0], piled[4500], piled[-1], waiting.subject):
                    cluster.erase(subject)
                soon(lambda: only_bystanders_are_left(shop, history))
                # One call for each erasure would be 9,000.
                assert calls["/cenotaph/v1/erase"] < 200
        stored = Counter(event.subject for event in history.events if event.what == "stored")
        assert shop.stored("bystander") == 2 * stored["bystander"] > 0

        shop.restore()
        assert (shop.stored(piled[0]), shop.shown(piled[0])) == (kept, 0)
        with history.traffic(), serving(counting, port):
            soon(lambda: only_bystanders_are_left(shop, history))
            restored = cluster.erase(piled[0]).id
            soon(lambda: b"noticed_at" in cluster.authority.certificate(restored))

    assert history.violations() == []
    refused = Counter(event.subject for event in history.events if event.what == "refused")
    for subject, times in refused.most_common(3):
        trail = [json.loads(e) for e in cluster.run("audit", subject, "--json").splitlines()]
        assert sum(event["type"] == "write_refused" for event in trail) >= times > 0


def only_bystanders_are_left(shop: Shop, history: History) -> bool:
    with shop.database.transaction(Purpose.READ) as tx:
        rows = shop.run(
            tx, "SELECT customer FROM orders UNION SELECT customer FROM notes"
        ).fetchall()
    return {row[0].decode() for row in rows} <= {"bystander", history.targets[-1]}


def test_the_tutorial_ends_in_a_certificate(cluster: RunningCluster, tmp_path: Path) -> None:
    example = (Path(__file__).parents[1] / "example" / "crm.py").read_text()
    assert len([line for line in example.splitlines() if line]) < 30
    assert example in (Path(__file__).parents[3] / "docs" / "join-a-service.md").read_text()
    port = ports()
    (tmp_path / "crm.py").write_text(example.replace("8080", str(port)))
    (tmp_path / "crm.token").write_text(TOKEN)
    (tmp_path / "run").mkdir()
    shutil.copy(cluster.dir / "app.json", tmp_path / "run")
    add_note = [sys.executable, "-c", "import crm; crm.add_note('tutorial', 'Prefers e-mail')"]

    with subprocess.Popen([sys.executable, "crm.py"], cwd=tmp_path) as service:
        try:
            soon(lambda: listening(port))
            with joined(cluster, "crm", port):
                subprocess.run(add_note, cwd=tmp_path, check=True)
                cluster.run("erase", "tutorial", "--yes", "--wait")
                late = subprocess.run(add_note, cwd=tmp_path, capture_output=True, text=True)
                assert "The write was refused: erased" in late.stderr
                erasure = cluster.erase("tutorial")
                assert erasure.details["stores"]["crm"]["rows_removed"] == 1
                assert b'"crm"' in cluster.authority.certificate(erasure.id)
        finally:
            service.kill()


def test_a_directory_finds_a_person_and_a_counted_store_only_settles(
    cluster: RunningCluster, tmp_path: Path, caplog: pytest.LogCaptureFixture
) -> None:
    name, port, address = unique("people"), ports(), "zelda@example.com"
    first, second = f"{name}-1", f"{name}-2"
    people = {first: address, second: address}

    def resolve(tx: cenotaph.Cursor, kind: str, value: str) -> list[str]:
        if kind != "email":
            raise ValueError(value)
        return [subject for subject, known in people.items() if known == value]

    service = cenotaph.Service(
        cluster.app.gate(name),
        cenotaph.SQLite(lambda: sqlite3.connect(tmp_path / "people.db")),
        delete=lambda tx, subject, limit: int(people.pop(subject, None) is not None),
        count=lambda tx, subject: int(subject in people),
        directory=cenotaph.Directory(
            resolve,
            identifiers=lambda tx, subject: {"email": people[subject]},
            linked=lambda tx, subject: [second] if subject == first else [],
        ),
    )
    with serving(cenotaph.application(service, TOKEN), port):
        cluster.join(name, port, "counted")
        try:
            settled = cluster.erase(first)
            assert (settled.state, settled.weaker_stores) == ("settled", [name])
            assert settled.evidence[name] == cenotaph.Evidence("counted", False, None)

            cluster.run("store", "level", name, "fenced", "--yes")
            assert cluster.erase(first).state == "complete"
            cluster.join(name, port, "fenced", "--directory")
            assert cluster.authority.resolve("email", address) == [second]
            assert service.answer_identifiers(second) == {"identifiers": {"email": address}}
            assert second in cluster.run("erase", first, "--dry-run")
            with pytest.raises(cenotaph.Problem):
                cluster.authority.erase(address)
            assert cluster.authority.erase(f"{name}@example.com", literal_ids=True).id

            body = json.dumps({"kind": "fax", "value": address}).encode()
            url = f"http://127.0.0.1:{port}/cenotaph/v1/resolve"
            with pytest.raises(HTTPError, match="500"):
                urlopen(Request(url, body, {"Authorization": f"Bearer {TOKEN}"}))
            assert "ValueError" in caplog.text and address not in caplog.text
        finally:
            cluster.retire(name)

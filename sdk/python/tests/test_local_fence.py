"""Services that go by their own guards, on a real cluster."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from typing import Any
from urllib.error import HTTPError
from urllib.request import Request, urlopen

import pytest
from rig import PATIENCE_S, RunningCluster, command, ports, serving, soon, unique
from shop import Shop
from test_service import NewDatabase

import cenotaph
from cenotaph.database import Cursor, Purpose, SqlDatabase, Standing


@contextmanager
def local(cluster: RunningCluster, name: str, port: int) -> Iterator[None]:
    cluster.join(name, port, "fenced", "--fence", "local")
    try:
        yield
    finally:
        cluster.retire(name)


def call(cluster: RunningCluster, path: str, body: object = None, **headers: str) -> Any:
    """The status and the answer."""
    headers["Authorization"] = "Bearer " + cluster.file["tokens"]["operator"]
    headers["Content-Type"] = "application/json"
    data = None if body is None else json.dumps(body).encode()
    try:
        with urlopen(Request(cluster.file["nodes"][0]["http"] + path, data, headers)) as answer:
            return answer.status, json.load(answer)
    except HTTPError as error:
        return error.code, json.load(error)


def mode(cluster: RunningCluster, name: str) -> Any:
    return next(s for s in call(cluster, "/v1/stores")[1]["items"] if s["name"] == name)["fence"]


def refusers(cluster: RunningCluster, subject: str) -> list[str]:
    events = call(cluster, f"/v1/audit?subject={subject}")[1]["items"]
    return sorted(event["store"] for event in events if event["type"] == "write_refused")


def test_no_service_needs_a_hub_or_the_authority(
    new_database: NewDatabase,
    cluster: RunningCluster,
    request: pytest.FixtureRequest,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    # A reopened subject still reads as erased if the hubs take a second to say otherwise.
    monkeypatch.setattr("cenotaph.gate._HASTE_S", PATIENCE_S)
    early, ann, bo, cy = (unique(one) for one in ("early", "ann", "bo", "cy"))
    cluster.erase(early)
    shops, names = [], set()
    for kind in (cenotaph.SQLite, cenotaph.PostgreSQL, cenotaph.MySQL):
        name, port = unique("shop"), ports()
        shop = Shop(cluster.app.gate(name), kind, new_database(kind))
        shops.append(shop)
        names.add(name)
        for scope in (serving(shop.application(), port), local(cluster, name, port)):
            scope.__enter__()
            request.addfinalizer(lambda scope=scope: scope.__exit__(None, None, None))  # type: ignore[misc]
    soon(lambda: all(shop.service.fence == "local" for shop in shops))
    cluster.erase(cy)
    cluster.authority.reopen(cy)
    for shop in shops:
        assert shop.service.read(cy, lambda tx: 1) == cenotaph.Reading(3, False, None)
        shop.write(cy, 3)
        shop.write(ann)
    cluster.authority.erase(ann)

    nodes = [one["name"] for one in cluster.file["nodes"] if one["store"] in (None, "(hub)")]
    with cluster.without(*nodes):
        for shop in shops:
            shop.write(bo)
            shop.write(cy, 3)
            with shop.service.write_all({bo: 1, cy: 3}) as tx:
                shop.fill(tx, bo)
            assert (shop.shown(bo), shop.shown(cy), shop.shown(ann)) == (4, 4, 0)
            for erased in (early, ann):
                with pytest.raises(cenotaph.Refused, match="erased"):
                    shop.write(erased)
            with pytest.raises(cenotaph.Refused, match="stale_generation"):
                shop.write(cy)
    soon(lambda: refusers(cluster, ann) == sorted(names))


def test_a_refusal_is_audited_once_though_an_answer_is_lost(
    new_database: NewDatabase, cluster: RunningCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    name, ann, port = unique("shop"), unique("ann"), ports()
    gate, sent = cluster.app.gate(name), []
    record = gate.record

    def lose_first_answer(*batch: Any) -> bool:
        sent.append(record(*batch))
        return sent.count(True) > 1 and sent[-1]

    monkeypatch.setattr(gate, "record", lose_first_answer)
    shop = Shop(gate, cenotaph.SQLite, new_database(cenotaph.SQLite))
    with serving(shop.application(), port), local(cluster, name, port):
        soon(lambda: shop.service.fence == "local")
        cluster.authority.erase(ann)
        with pytest.raises(cenotaph.Refused):
            shop.write(ann)
        soon(lambda: sent.count(True) == 2)
        assert refusers(cluster, ann) == [name]
        with pytest.raises(cenotaph.Refused):
            shop.write(ann)
        soon(lambda: refusers(cluster, ann) == [name, name])


def test_a_refusal_stays_saved_while_the_hubs_reject_the_token(cluster: RunningCluster) -> None:
    gate = cenotaph.Cluster(cluster.dir / "app.json", "revoked").gate("shop")
    assert not gate.record([("ann", 1)])


def test_an_acknowledgement_waits_for_the_guard(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, bo, port = unique("shop"), unique("ann"), unique("bo"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite))
    with local(cluster, name, port):
        with serving(shop.application(), port):
            soon(lambda: shop.service.fence == "local")
        shop.write(ann)
        # It comes before the erasures, so that no hub knows of them and not of the pause.
        cluster.run("store", "pause", name)
        status, problem = call(cluster, "/v1/erasures", {"subject": ann})
        assert (status, name in problem["detail"]) == (503, True)
        status, erasure = call(cluster, "/v1/erasures", {"subject": ann}, Prefer="respond-async")
        assert (status, erasure["awaited_stores"]) == (202, [name])
        said = command("erase", bo, "--yes", "--dir", cluster.dir, exit_code=5)
        assert "NOT acknowledged" in said
        soon(lambda: cluster.authority.erasure(erasure["id"]).pending_stores == [name])

        with serving(shop.application(), port):
            assert cluster.authority.erase(ann).details["awaited_stores"] == []
            with pytest.raises(cenotaph.Refused):
                shop.write(ann)
            assert (shop.shown(ann), shop.stored(ann)) == (0, 2)
            cluster.run("store", "resume", name)
            assert cluster.authority.wait(erasure["id"]).state == "complete"


@pytest.mark.parametrize(("session", "sweep"), [("off", "local"), ("remote_apply", "remote_apply")])
def test_a_sweep_waits_for_the_disk(new_database: NewDatabase, session: str, sweep: str) -> None:
    connect = new_database(cenotaph.PostgreSQL)

    def configured() -> Any:
        connection = connect()
        connection.execute(f"SET synchronous_commit = {session}")
        connection.commit()
        return connection

    for purpose, expected in ((Purpose.SWEEP, sweep), (Purpose.WRITE, session)):
        with cenotaph.PostgreSQL(configured).transaction(purpose) as tx:
            tx.execute("SHOW synchronous_commit")
            assert tx.fetchall()[0][0] == expected


class Movable(cenotaph.SQLite):
    """As if another server had taken over."""

    process = "first"

    def standing(self, tx: Cursor, subject: str) -> Standing:
        return replace(super().standing(tx, subject), process=self.process)


def test_a_database_that_goes_back_is_not_trusted(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, port = unique("shop"), unique("ann"), ports()
    shop = Shop(cluster.app.gate(name), Movable, new_database(Movable))
    assert isinstance(shop.database, Movable)
    with local(cluster, name, port):
        with serving(shop.application(), port):
            soon(lambda: shop.service.fence == "local")
            shop.write(ann)
            shop.backup()
            cluster.erase(ann)
        shop.restore()
        shop.database.process = "second"
        for _ in range(3):
            with pytest.raises(cenotaph.Refused):
                shop.write(ann)
            assert (shop.shown(ann), shop.stored(ann)) == (0, 2)
            time.sleep(1)
        assert shop.service.fence == "gate"
        with serving(shop.application(), port):
            soon(lambda: shop.service.fence == "local" and shop.stored(ann) == 0)


def test_the_mode_changes_only_once_the_database_has_it(
    new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, ann, port = unique("shop"), unique("ann"), ports()
    shop = Shop(cluster.app.gate(name), cenotaph.SQLite, new_database(cenotaph.SQLite))
    with local(cluster, name, port):
        with serving(shop.application(), port):
            soon(lambda: shop.service.fence == "local")
        cluster.run("store", "fence", name, "gate")
        assert mode(cluster, name) == "changing_to_gate"
        assert call(cluster, "/v1/erasures", {"subject": unique("bo")})[0] == 503
        with serving(shop.application(), port):
            soon(lambda: mode(cluster, name) == "gate")
        cluster.authority.erase(ann)
        with pytest.raises(cenotaph.Refused):
            shop.write(ann)
        with serving(shop.application(), port):
            cluster.run("store", "fence", name, "local", "--wait")
            assert mode(cluster, name) == "local"
            soon(lambda: shop.service.fence == "local")


class Older(cenotaph.SQLite):
    SERVER = None  # type: ignore[assignment]


@pytest.mark.parametrize(("kind", "level"), [(Older, "fenced"), (cenotaph.SQLite, "counted")])
def test_a_store_that_cannot_have_a_local_fence_keeps_the_gate(
    kind: type[SqlDatabase], level: str, new_database: NewDatabase, cluster: RunningCluster
) -> None:
    name, port = unique("shop"), ports()
    with serving(Shop(cluster.app.gate(name), kind, new_database(kind)).application(), port):
        cluster.join(name, port, level)
        try:
            command("store", "fence", name, "local", "--dir", cluster.dir, exit_code=4)
            assert "fence" not in json.loads(cluster.run("store", "fence", name, "gate", "--json"))
        finally:
            cluster.retire(name)

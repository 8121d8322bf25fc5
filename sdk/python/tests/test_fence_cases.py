"""Runs sdk/fence-cases.json on real databases, against a played hub. So do Java and TypeScript.

A case begins with a local fence in epoch 2, at `guarded` 5, after its `before` statements. It is
left out for the libraries and servers in `not_for`. The first field of a step says what it does:

    hub      changes the hub's answers. The `server` "own" is the name that the service shows.
    erase    plays a hub's /erase of these subjects, which `gives` 200 unless it says otherwise
    sql      runs a statement behind the library's back
    write    adds two rows, after the steps `during` it. Among those, `own` runs in its transaction.
    read     gives the rows shown
    stored   gives the rows in the tables
    count    plays a hub's /count, and gives the rows, or the table that is unlisted
    fence    waits until the process has this fence
    vouches  waits for so many more questions to the hub
    audited  waits until the hub has been handed so many refusals
"""

import io
import json
import socket
import sqlite3
import threading
import uuid
from collections.abc import Iterator
from contextlib import closing, contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
from rig import PATIENCE_S, TOKEN, soon
from shop import Shop

import cenotaph
from cenotaph.database import Purpose, SqlDatabase

CASES = json.loads((Path(__file__).parents[2] / "fence-cases.json").read_text())


class MariaDB(cenotaph.MySQL):
    pass


KINDS = {
    "postgresql": cenotaph.PostgreSQL,
    "mysql": cenotaph.MySQL,
    "mariadb": MariaDB,
    "sqlite": cenotaph.SQLite,
}


class Hub:
    def __init__(self) -> None:
        self.says: dict[str, Any] = {"status": 200, "vouch_status": 200, "generation": 1}
        self.says |= {"vouched": True, "needs": None, "server": None}
        self.vouches = 0
        self.audited: set[str] = set()

    def answer(self, path: str, asked: Any) -> tuple[int, object]:
        says = self.says
        if path.endswith("/vouch"):
            self.vouches += 1
            return says["vouch_status"], {one: says[one] for one in ("vouched", "needs", "server")}
        writes, now = asked.get("writes", []), says["generation"]
        if path.endswith("unanswered=true") and says["status"] == 200:
            self.audited |= {write["id"] for write in writes}
        verdict = {"reason": "erased", "expected_generation": now, "undated": False}
        reading = {"generation": now, "erased": now % 2 == 0, "undated": False}
        return says["status"], {
            "writes": [{**verdict, "accepted": write["generation"] == now} for write in writes],
            "reads": [reading for _ in asked.get("reads", [])],
        }

    @contextmanager
    def serving(self) -> Iterator[str]:
        answer = self.answer

        class Handler(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                asked = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
                status, said = answer(self.path, asked)
                body = json.dumps(said).encode()
                self.send_response(status)
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

            def log_message(self, format: str, *args: Any) -> None:
                pass

        with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
            threading.Thread(target=server.serve_forever, args=(0.05,)).start()
            try:
                yield f"http://127.0.0.1:{server.server_port}"
            finally:
                server.shutdown()


class Player:
    def __init__(self, hub: Hub, shop: Shop) -> None:
        self._hub = hub
        self._shop = shop

    def play(self, steps: list[Any], tx: Any = None) -> None:
        for step in steps:
            verb, what = next(iter(step.items()))
            if verb == "own":
                tx.execute(what)
                continue
            try:
                got = getattr(self, verb)(what, step)
            except (cenotaph.Refused, cenotaph.Unavailable) as error:
                got = type(error).__name__.lower()
            assert got == step.get("gives", 200 if verb == "erase" else None), step

    def call(self, path: str, body: object = None) -> tuple[int, Any]:
        data, statuses = json.dumps(body).encode(), []
        request = {
            "REQUEST_METHOD": "GET" if body is None else "POST",
            "PATH_INFO": f"/cenotaph/v1/{path}",
            "HTTP_AUTHORIZATION": f"Bearer {TOKEN}",
            "CONTENT_LENGTH": len(data),
            "wsgi.input": io.BytesIO(data),
        }
        (answer,) = self._shop.application()(request, lambda status, _: statuses.append(status))
        return int(statuses[0][:3]), json.loads(answer)

    def named(self, fields: dict[str, Any]) -> dict[str, Any]:
        if fields.get("server") != "own":
            return fields
        return {**fields, "server": self.call("state")[1]["local"]["server"]}

    def hub(self, says: dict[str, Any], step: Any) -> None:
        self._hub.says = self._hub.says | self.named(says)

    def erase(self, subjects: list[str], step: Any) -> int:
        call = {"expect": self.call("state")[1]["mark"], "mark": uuid.uuid4().hex, "progress": ""}
        call |= {"limit": 100, "targets": [{"subject": one, "generation": 2} for one in subjects]}
        local = {"local": self.named(step["local"])} if "local" in step else {}
        status, answer = self.call("erase", call | local)
        assert "guard" not in step or answer["results"][0]["guard"] == step["guard"]
        return status

    def sql(self, statement: str, step: Any) -> None:
        with self._shop.database.transaction(Purpose.WRITE) as tx:
            tx.execute(statement)

    def write(self, subject: str, step: Any) -> str:
        with self._shop.service.write(subject, step.get("generation", 1)) as tx:
            self.play(step.get("during", []), tx)
            self._shop.fill(tx, subject)
        return "written"

    def read(self, subject: str, step: Any) -> object:
        reading = self._shop.service.read(subject, lambda tx: self._shop.count(tx, subject))
        return "erased" if reading.erased else reading.value

    def stored(self, subject: str, step: Any) -> int:
        return self._shop.stored(subject)

    def count(self, subject: str, step: Any) -> object:
        status, answer = self.call("count", {"subjects": [subject]})
        return answer["results"][0]["rows"] if status == 200 else ", ".join(answer["unlisted"])

    def fence(self, wanted: str, step: Any) -> None:
        soon(lambda: self._shop.service.fence == wanted)

    def vouches(self, more: int, step: Any) -> None:
        wanted = self._hub.vouches + more
        soon(lambda: self._hub.vouches >= wanted)

    def audited(self, wanted: int, step: Any) -> None:
        soon(lambda: len(self._hub.audited) == wanted)


@pytest.mark.parametrize(
    ("case", "kind"),
    [
        pytest.param(case, kind, id=f"{case['name']} on {server}")
        for case in CASES
        for server, kind in KINDS.items()
        if not {"python", server} & set(case.get("not_for", ()))
    ],
)
def test_case(case: Any, kind: type[SqlDatabase], new_database: Any) -> None:
    connect, hub = new_database(kind), Hub()
    with closing(connect()) as connection:
        for statement in case.get("before", ()):
            connection.cursor().execute(statement)
        connection.commit()
    with hub.serving() as url:
        gate = cenotaph.Gate("shop", [url], "any", timeout_s=PATIENCE_S)
        player = Player(hub, Shop(gate, kind, connect))
        player.play([{"erase": [], "local": {"epoch": 2, "guarded": 5}}, {"fence": "local"}])
        player.play(case["steps"])


def test_the_hubs_share_the_time_of_a_hasty_read(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("random.sample", lambda hubs, count: hubs)
    with socket.create_server(("127.0.0.1", 0)) as frozen, Hub().serving() as url:
        hubs = [f"http://127.0.0.1:{frozen.getsockname()[1]}", url]
        soon(lambda: cenotaph.Gate("shop", hubs, "any").has_reopened("ann"))


class NeverCommits(sqlite3.Connection):
    """As with `autocommit=True`, which needs Python 3.12."""

    def commit(self) -> None:
        pass

    def rollback(self) -> None:
        pass


def test_sqlite_in_autocommit_mode_keeps_its_writes(tmp_path: Path) -> None:
    def connect() -> sqlite3.Connection:
        return sqlite3.connect(tmp_path / "db", 60, isolation_level=None, factory=NeverCommits)

    with Hub().serving() as url:
        shop = Shop(cenotaph.Gate("shop", [url], "any"), cenotaph.SQLite, connect)
        shop.write("ann")
        assert shop.stored("ann") == 2


def test_a_database_of_0_6_opens_and_its_kept_rows_are_asked_about(tmp_path: Path) -> None:
    def connect() -> sqlite3.Connection:
        return sqlite3.connect(tmp_path / "db", 60)

    with closing(connect()) as database:
        database.executescript((Path(__file__).parent / "service-0.6.0.sql").read_text())
    hub = Hub()
    with hub.serving() as url:
        shop = Shop(
            cenotaph.Gate("shop", [url], "any"), cenotaph.SQLite, connect, keeps=True, creates=False
        )
        play = Player(hub, shop).play
        play([{"fence": "local"}, {"audited": 1}, {"hub": {"generation": 2}}])
        play([{"read": "live", "gives": 2}, {"write": "erased", "gives": "refused"}])
        play([{"write": "reopened", "generation": 3, "gives": "written"}])
        play([{"read": "reopened", "gives": 3}])

        # The library of 0.5.0 would have left the same over a row from before the erasure.
        play([{"write": "paying", "generation": 3, "gives": "written"}])
        with pytest.raises(cenotaph.Unavailable, match="kept rows may be from before"):
            shop.shown("paying")
        shop.service.accept_rows("paying")
        assert shop.shown("paying") == 4

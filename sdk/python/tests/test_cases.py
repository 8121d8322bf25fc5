"""Runs sdk/client-cases.json, as the TypeScript library's tests do, against scripted nodes.

Each reading of the shard table gets the next of `tables`. A call that `answers` lacks gets 503,
as does a table that is null. An answer may differ the `first` time.
The node "stray" is another store's, and takes any call that does not name its store.
"""

import io
import json
import socket
import ssl
import subprocess
import threading
import time
from collections.abc import Callable
from contextlib import ExitStack
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

import cenotaph
from cenotaph._http import Request, Transport

SDK = Path(__file__).parents[2]
CASES = json.loads((SDK / "client-cases.json").read_bytes())


class Nodes(ExitStack):
    def __init__(self, case: Any) -> None:
        super().__init__()
        self.answers, self.tables, self.last = case["answers"], list(case.get("tables", [])), ""
        self.bodies: list[bytes] = []
        self.urls = {name: self.serve(name) for name in ("authority", "a", "b", "stray")}

    def serve(self, name: str) -> str:
        answer, bodies = self.answer, self.bodies

        class Handler(BaseHTTPRequestHandler):
            def respond(self) -> None:
                bodies.append(self.rfile.read(int(self.headers.get("Content-Length", 0))))
                call = f"{name} {self.command} {self.path}"
                status, body = answer(call, self.headers.get("Cenotaph-Store"))
                self.send_response(status)
                self.send_header("Content-Length", str(len(text := json.dumps(body))))
                self.end_headers()
                self.wfile.write(text.encode())

        for method in "GET", "PUT", "POST":
            setattr(Handler, f"do_{method}", Handler.respond)
        server = self.enter_context(ThreadingHTTPServer(("127.0.0.1", 0), Handler))
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        self.callback(server.shutdown)
        return f"http://127.0.0.1:{server.server_port}"

    def answer(self, call: str, store: str | None) -> tuple[int, Any]:
        self.last = call
        if call.startswith("authority GET /v1/shards"):
            table = self.tables.pop(0) if len(self.tables) > 1 else self.tables[0]
            if table is None:
                return 503, {}
            return 200, {"items": [self.described(shard) for shard in table], "next": None}
        if call.startswith("stray"):
            return (421 if store == "jobs" else 200), {}
        if call not in self.answers:
            return 503, {}
        answer = self.answers[call].pop("first", self.answers[call])
        time.sleep(answer.get("after_s", 0))
        return answer.get("status", 200), answer.get("body", {})

    def described(self, shard: Any) -> Any:
        copy = {"node": shard["node"], "http": self.urls[shard["node"]]}
        return {**shard, "residue": shard["shard"], "primary": shard["node"], "copies": [copy]}


@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_case(case: Any, tmp_path: Path) -> None:
    with Nodes(case) as nodes:
        member = {"store": None, "http": nodes.urls["authority"]}
        file = tmp_path / "app.json"
        file.write_text(json.dumps({"format": 1, "nodes": [member]}))
        cluster = nodes.enter_context(cenotaph.Cluster(file, "any", case.get("timeout_s", 20)))
        store = cluster.store("jobs")
        calls: dict[str, Callable[[Any], object]] = {
            "put": lambda size: store.put("ann", 1, "k", bytes(size)),
            "put_many": lambda sizes: [
                "unsent" if getattr(error, "unsent", False) else error and type(error).__name__
                for error in store.put_many(
                    [cenotaph.Write("ann", 1, "k", bytes(n)) for n in sizes]
                )
            ],
            "take": lambda most: [job.id for job in store.take(most)],
            "ack": lambda job: store.ack(cenotaph.Job(job, "ann", 1, "k", b"")),
            "erase_many": cluster.authority.erase_many,
            "export": lambda subject: [row.key for row in cluster.authority.export(subject)],
        }
        name, argument = case["call"]
        try:
            outcome = calls[name](argument)
        except (cenotaph.CenotaphError, TypeError) as error:
            outcome = type(error).__name__
        assert outcome == case["gives"]
        assert nodes.last == case.get("last", nodes.last)


def test_a_long_list_is_checked_first_and_sent_as_one_batch(tmp_path: Path) -> None:
    done: Any = {"body": {"items": []}}
    answers = {f"authority POST /v1/erasures/{call}": done for call in ("check", "batch")}
    with Nodes({"answers": answers}) as nodes:
        member = {"store": None, "http": nodes.urls["authority"]}
        (tmp_path / "app.json").write_text(json.dumps({"format": 1, "nodes": [member]}))
        cluster = nodes.enter_context(cenotaph.Cluster(tmp_path / "app.json", "any"))
        cluster.authority.erase_many([*(f"s{i}" for i in range(10_000)), "ann@example.com"])
        check, first, last = map(json.loads, nodes.bodies)
    assert check == {"subjects": ["ann@example.com"]}
    assert (first["subjects_to_follow"], last["subjects_to_follow"]) == (1, 0)
    assert first["batch_key"] == last["batch_key"]


def test_a_companys_intermediate_ca_is_trusted(tmp_path: Path) -> None:
    subprocess.run([SDK / "intermediate-ca", tmp_path], check=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(tmp_path / "node.pem", tmp_path / "node.key")
    with ThreadingHTTPServer(("127.0.0.1", 0), BaseHTTPRequestHandler) as server:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.handle_request, daemon=True).start()
        member = {"store": None, "http": f"https://127.0.0.1:{server.server_port}"}
        described = {"format": 1, "nodes": [member], "ca_pem": (tmp_path / "ca.pem").read_text()}
        (tmp_path / "app.json").write_text(json.dumps(described))
        with pytest.raises(cenotaph.Problem, match="501"):
            cenotaph.Cluster(tmp_path / "app.json", "any").authority.subject("ann")


def test_an_answer_that_is_cut_within_its_headers_is_no_answer() -> None:
    class Cut(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Ty")

    with ThreadingHTTPServer(("127.0.0.1", 0), Cut) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        with pytest.raises(cenotaph.Unavailable):
            Transport("any", None, 20).once(
                [f"http://127.0.0.1:{server.server_port}"], Request("GET", "/")
            )


def test_silent_members_do_not_take_a_call_past_its_timeout() -> None:
    with Nodes({"answers": {}, "tables": [[{"shard": 0, "modulus": 1, "node": "a"}]]}) as nodes:
        members = [nodes.urls["authority"]]
        store = cenotaph.Store("jobs", Transport("any", None, 5), members)
        slow = {"first": {"status": 404}, "after_s": 2.5, "status": 503}
        nodes.answers["a GET /v1/subjects/ann/rows/k"] = slow
        assert store.get("ann", "k") is None
        silent = nodes.enter_context(socket.create_server(("127.0.0.1", 0)))
        members[:] = [f"http://127.0.0.1:{silent.getsockname()[1]}"] * 3

        began = time.monotonic()
        with pytest.raises(cenotaph.Unavailable):
            store.get("ann", "k")
        assert time.monotonic() - began < 7.4


def test_a_file_is_no_value() -> None:
    file: Any = io.BytesIO(b"read only once")
    with pytest.raises(TypeError, match="bytes"):
        cenotaph.Store("jobs", Transport("any", None, 0.1), []).put("ann", 1, "k", file)


def test_a_value_may_take_longer_to_send_than_a_node_may_be_silent() -> None:
    class Slow(BaseHTTPRequestHandler):
        def do_PUT(self) -> None:
            for mib in range(64):
                self.rfile.read(1 << 20)
                time.sleep(0.2 if mib < 32 else 0)
            self.send_error(418)

    with ThreadingHTTPServer(("127.0.0.1", 0), Slow) as server:
        threading.Thread(target=server.handle_request, daemon=True).start()
        url, large = f"http://127.0.0.1:{server.server_port}", Request("PUT", "/", bytes(64 << 20))
        assert Transport("any", None, 100)._send(url, large, 5).status == 418

"""Concurrent calls to the gate, against a scripted hub."""

import json
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

import pytest
from rig import PATIENCE_S, soon

import cenotaph

CALLERS = 60


class Hub(ThreadingHTTPServer):
    """It gives each subject its number as its generation, and refuses the odd ones."""

    request_queue_size = CALLERS

    def __init__(self) -> None:
        super().__init__(("127.0.0.1", 0), Handler)
        self.calls: list[Any] = []
        self.arrived, self.released = threading.Semaphore(0), threading.Event()
        self.gate = cenotaph.Gate("crm", [f"http://127.0.0.1:{self.server_port}"], "any")


class Handler(BaseHTTPRequestHandler):
    server: Hub

    def do_POST(self) -> None:
        call = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.calls.append(call)
        self.server.arrived.release()
        if any(write["subject"] == "0" for write in call["writes"]):
            self.server.released.wait()
        numbers = [int(write["subject"]) for write in call["writes"]]
        answer = {
            "writes": [
                {"accepted": n % 2 == 0, "reason": None, "expected_generation": n} for n in numbers
            ],
            "reads": [{"generation": int(subject), "erased": False} for subject in call["reads"]],
        }
        self.send_response(400 if any(write["generation"] < 0 for write in call["writes"]) else 200)
        self.send_header("Content-Length", str(len(text := json.dumps(answer))))
        self.end_headers()
        self.wfile.write(text.encode())


@pytest.fixture
def hub(monkeypatch: pytest.MonkeyPatch) -> Iterator[Hub]:
    # A call that hangs would otherwise be sent again, and counted twice.
    monkeypatch.setattr("cenotaph._http._FIRST_PATIENCE_S", PATIENCE_S)
    with Hub() as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        yield server
        server.released.set()
        server.shutdown()


def hang_two_calls(hub: Hub, threads: ThreadPoolExecutor) -> list[Any]:
    hung = []
    for _ in range(2):
        hung.append(threads.submit(hub.gate.judge, [("0", 1)]))
        assert hub.arrived.acquire(timeout=PATIENCE_S)
    return hung


def test_calls_behind_a_slow_hub_share_a_request_and_get_their_own_verdicts(
    hub: Hub, monkeypatch: pytest.MonkeyPatch
) -> None:
    # On a busy machine the callers would not all arrive within the usual wait.
    monkeypatch.setattr("cenotaph._merging._LONGEST_WAIT_S", PATIENCE_S)

    def ask(n: int) -> None:
        writes, reads = hub.gate.judge([(str(n), 1)] * (n % 3), [str(n)] * (n % 4))
        assert [(w.accepted, w.expected_generation) for w in writes] == [(n % 2 == 0, n)] * (n % 3)
        assert [read.generation for read in reads] == [n] * (n % 4)

    with ThreadPoolExecutor(CALLERS + 2) as threads:
        try:
            hung = hang_two_calls(hub, threads)
            asked = threads.map(ask, range(1, CALLERS + 1))
            (lane,) = hub.gate._merging._lanes.values()
            soon(lambda: lane.open and lane.open.callers == CALLERS)
            with pytest.raises(cenotaph.Problem):
                hub.gate.judge([("7", -1)])
        finally:
            hub.released.set()
        list(asked)
        assert all(call.result()[0][0].accepted for call in hung)

    # Those that hung, the malformed one, and one for all the others.
    assert len(hub.calls) == 4


def test_a_hub_that_hangs_holds_up_only_the_calls_that_it_has(hub: Hub) -> None:
    with ThreadPoolExecutor(2) as threads:
        try:
            hung = hang_two_calls(hub, threads)
            assert hub.gate.judge([("2", 1)])[0][0].accepted
            assert not any(call.done() for call in hung)
            assert len(hub.calls) == 3
        finally:
            hub.released.set()

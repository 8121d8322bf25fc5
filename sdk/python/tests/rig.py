"""Real servers for the tests: the command, database servers, and a service's web server."""

import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path
from socketserver import ThreadingMixIn
from typing import Any, TypeVar
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

import cenotaph
from cenotaph.web import Wsgi

T = TypeVar("T")

COMMAND = os.environ.get("CENOTAPH", str(Path(__file__).parents[3] / "bin" / "cenotaph"))
FIRST_PORT = int(os.environ.get("FIRST_PORT", "20800"))
PORTS = 80
TOKEN = "the-services-token"

# Far above what any step needs, so that a slow machine does not fail a test.
PATIENCE_S = 120

_ports = iter(range(FIRST_PORT, FIRST_PORT + PORTS))


def ports(count: int = 1) -> int:
    """The first of some ports that no other test has."""
    return min(next(_ports) for _ in range(count))


def command(*arguments: object, exit_code: int = 0, cwd: Path | None = None) -> str:
    done = subprocess.run([COMMAND, *map(str, arguments)], capture_output=True, text=True, cwd=cwd)
    assert done.returncode == exit_code, done.stdout + done.stderr
    return done.stdout


def soon(attempt: Callable[[], T]) -> T:
    """Waits for a result that is true."""
    deadline = time.monotonic() + PATIENCE_S
    while not (result := attempt()):
        assert time.monotonic() < deadline, "It never happened"
        time.sleep(0.05)
    return result


def listening(port: int) -> bool:
    with closing(socket.socket()) as probe:
        return probe.connect_ex(("127.0.0.1", port)) == 0


class RunningCluster:
    def __init__(self, folder: Path) -> None:
        self.dir = folder / "run"
        self.file = json.loads((self.dir / "cluster.json").read_bytes())
        self.app = cenotaph.Cluster(self.dir / "app.json", timeout_s=100)
        operator = self.file["tokens"]["operator"]
        self.authority = cenotaph.Cluster(self.dir / "app.json", operator, 100).authority
        self.token_file = folder / "crm.token"
        self.token_file.write_text(TOKEN)

    def run(self, *arguments: object) -> str:
        return command(*arguments, "--dir", self.dir)

    def join(self, name: str, port: int, level: str = "fenced", *options: str) -> None:
        self.run(
            *("store", "add", name, "--kind", "service", "--level", level, *options),
            *("--url", f"http://127.0.0.1:{port}", "--token-file", self.token_file),
        )

    def retire(self, name: str) -> None:
        self.run("store", "retire", name, "--reason", "The test is over", "--yes")

    def erase(self, subject: str) -> cenotaph.Erasure:
        return self.authority.wait(self.authority.erase(subject).id, PATIENCE_S)

    @contextmanager
    def without(self, *nodes: str) -> Iterator[None]:
        """Kills the nodes, and afterwards starts them again."""
        for node in self.file["nodes"]:
            if node["name"] in nodes:
                os.kill(int(Path(node["pid_file"]).read_text()), 9)
        try:
            yield
        finally:
            self.run("up")


@contextmanager
def serving(app: Wsgi, port: int) -> Iterator[None]:
    class Server(ThreadingMixIn, WSGIServer):
        request_queue_size = 128

    class Handler(WSGIRequestHandler):
        def log_message(self, format: str, *args: Any) -> None:
            pass

    with make_server("127.0.0.1", port, app, Server, Handler) as server:
        thread = threading.Thread(target=server.serve_forever)
        thread.start()
        try:
            yield
        finally:
            server.shutdown()
            thread.join()


@contextmanager
def database_server(
    create: Callable[[Path], list[str]], run: Callable[[Path], list[str]], ready: Callable[[], Any]
) -> Iterator[None]:
    """Database servers refuse to run as root."""
    user = "nobody" if os.geteuid() == 0 else None
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        if user:
            shutil.chown(folder, user)
        options: dict[str, Any] = {"user": user, "cwd": folder, "stdout": subprocess.DEVNULL}
        subprocess.run(create(folder), check=True, **options)
        with subprocess.Popen(run(folder), **options) as server:
            try:
                soon(lambda: server.poll() is not None or _connects(ready))
                assert server.poll() is None, "The server has stopped"
                yield
            finally:
                server.terminate()


def _connects(connect: Callable[[], Any]) -> bool:
    try:
        connect().close()
        return True
    except Exception:
        return False


def unique(stem: str) -> str:
    return f"{stem}{random.getrandbits(40):x}"

"""A throw-away cluster of real nodes, driven only through the command line and HTTP."""

import contextlib
import http.client
import json
import os
import subprocess
import time
import urllib.parse
from pathlib import Path

import psutil

COMMAND = os.environ.get("CENOTAPH", Path(__file__).resolve().parents[2] / "bin/cenotaph")
# How long anything may take that must happen. It is far more than a busy machine needs.
PATIENCE_S = float(os.environ.get("PATIENCE_S", 180))
NO_ANSWER = 0
TRY_AGAIN = (NO_ANSWER, 421, 429, 503, 504)


class Broken(Exception):
    """The product did not do what its manual says."""


def require(holds, complaint):
    if not holds:
        raise Broken(complaint)


def within(seconds, probe):
    """The probe's first true result, or its last."""
    deadline = time.monotonic() + seconds
    while not (found := probe()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return found


def eventually(what, probe):
    found = within(PATIENCE_S, probe)
    require(found, f"This never happened: {what}")
    return found


def command(*words):
    return subprocess.run(
        [COMMAND, *map(str, words)],
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=PATIENCE_S,
    )


def succeed(*words):
    def once():
        done = command(*words)
        return "Ask again" not in done.stdout and done

    done = eventually(f"{words} is taken", once)
    require(done.returncode == 0, f"{done.args[1:]} exited with {done.returncode}: {done.stdout}")


class Cluster:
    def __init__(self, folder):
        self.folder, self.nodes, self.tokens = folder, {}, {}

    def do(self, *words):
        try:
            succeed(*words, "--dir", self.folder)
        finally:
            described = json.loads((self.folder / "cluster.json").read_text())
            self.tokens = described["tokens"]
            self.nodes = {node["name"]: node for node in described["nodes"]}

    def attempt(self, *words):
        return command(*words, "--dir", self.folder).returncode == 0

    def nodes_of(self, store):
        return [name for name, node in self.nodes.items() if node["store"] == store]

    def authority(self):
        return self.nodes_of(None)

    def home(self, node):
        return self.folder / "nodes" / node

    def call(self, url, method, target, body=None, role="operator", headers=()):
        """The status and the body, which is parsed if it is JSON."""
        headers = {**dict(headers), "Authorization": "Bearer " + self.tokens[role]}
        if isinstance(body, dict):
            body, headers["Content-Type"] = json.dumps(body), "application/json"
        link = http.client.HTTPConnection(urllib.parse.urlsplit(url).netloc, timeout=30)
        with contextlib.closing(link):
            try:
                link.request(method, target, body, headers)
                reply = link.getresponse()
                data = reply.read()
            except (OSError, http.client.HTTPException) as failure:
                return NO_ANSWER, repr(failure)
        is_json = reply.headers.get_content_subtype() in ("json", "problem+json")
        return reply.status, json.loads(data) if is_json else data

    def ask(self, method, target, body=None):
        """The answer of whichever authority node gives one."""

        def once():
            for node in self.authority():
                answer = self.call(self.nodes[node]["http"], method, target, body)
                if answer[0] not in TRY_AGAIN:
                    return answer

        status, reply = eventually(f"the authority answers {target}", once)
        require(status < 300, f"{method} {target} gave {status}: {reply}")
        return reply

    def listed(self, target):
        return self.ask("GET", target)["items"]

    def readiness(self, node):
        return self.call(self.nodes[node]["http"], "GET", "/readyz")[0]

    def erase(self, subject):
        body = {"subject": str(subject), "expected_generation": 1}
        return self.ask("POST", "/v1/erasures", body)["id"]

    def kill(self, *nodes):
        victims = []
        for node in nodes:
            with contextlib.suppress(FileNotFoundError, psutil.NoSuchProcess):
                process = psutil.Process(int(Path(self.nodes[node]["pid_file"]).read_text()))
                # The id in the file may have passed to another program.
                if f"{self.home(node)}/" in " ".join(process.cmdline()):
                    process.kill()
                    victims.append(process)
        eventually("the killed nodes end", lambda: all(map(_has_ended, victims)))


def _has_ended(process):
    try:
        return process.status() == psutil.STATUS_ZOMBIE and process.num_threads() == 1
    except psutil.NoSuchProcess:
        return True


@contextlib.contextmanager
def running(folder, port, topology):
    cluster = Cluster(folder / "cluster")
    (folder / "topology.json").write_text(json.dumps(topology))
    try:
        cluster.do("up", "--base-port", port, "--topology", folder / "topology.json")
        yield cluster
    finally:
        cluster.kill(*cluster.nodes)

"""Records what clients send and get back while nodes fail. check.py judges the record."""

import argparse
import base64
import contextlib
import hashlib
import hmac
import http.server
import json
import os
import re
import signal
import subprocess
import threading
import time
from functools import partial
from pathlib import Path

import rig
from faults import WEIGHTS, Lane
from rig import together, until
from stage import Stage, now, said
from steps import STEPS, Operator

KINDS = {
    "kv": "key-value",
    "blob": "blob",
    "search": "search",
    "log": "append-log",
    "queue": "queue",
}
HOOK_PORT = rig.FIRST_PORT - 1
LARGEST_SMALL_RATE = 20_000


def names(text):
    return [name for name in text.split(",") if name]


def numbers(text):
    return {name: int(number) for name, number in (pair.split(":") for pair in names(text))}


def read_options():
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("out", type=lambda path: Path(path).resolve(), help="the folder for the record")
    add("--seed", type=int, default=1, help="chooses the faults")
    add("--seconds", type=int, default=120, help="how long faults go on")
    add("--rate", type=int, default=2000, help="background writes a second, into the same stores")
    add("--pace", type=int, default=60, help="a recorded caller's usual pause, in ms")
    add(
        "--three",
        type=numbers,
        default="kv:3,log:3,search:1,blob:1,queue:1",
        help="stores with three copies, and their shards",
    )
    add("--one", type=names, default="", help='kinds of stores with one copy: "kv" adds "onekv"')
    add("--replicas", type=names, default="kv", help="the stores that have a replica")
    add("--nodes", type=numbers, default="", help="stores' numbers of nodes, to crowd their shards")
    add("--authority", type=int, default=3, help="its number of members")
    add("--lease", action="store_true", help="give the stores with three copies a lease")
    add("--archive", action="store_true", help="give the authority an archive")
    add("--purge", type=int, default=60, help="the deadline of purges, in seconds")
    add("--tls", action="store_true", help="deploy it with init; its only step can then be a split")
    add("--old", help="the last release's command, from which it is upgraded during the faults")
    add("--faults", type=names, default=",".join(WEIGHTS), help="the kinds of fault")
    add("--lanes", type=int, default=2, help="how many faults there can be at once")
    add("--rest", type=float, default=0.7, help="scales the pauses between faults")
    add("--bias", type=float, default=0.15, help="the share of faults that hit the authority")
    add(
        "--steps",
        type=names,
        action="append",
        default=[],
        help=f"one operator's, as in split:kv,recover, of {STEPS}",
    )
    add("--slow", action="store_true", help="keep every disk slow, so that syncs overlap")
    add(
        "--lie",
        action="store_true",
        help="skip the logs' syncs before a power cut, which must fail",
    )
    options = parser.parse_args()
    steps = {step.partition(":")[0] for steps in options.steps for step in steps}
    if unknown := set(options.faults) - set(WEIGHTS) | steps - set(STEPS):
        parser.error(f"unknown: {unknown}")
    return options


def topology(options):
    stores = [{"name": name, "kind": KINDS[name]} for name in options.three]
    stores += [{"name": "one" + name, "kind": KINDS[name]} for name in options.one]
    copies = {store["name"]: 3 if store["name"] in options.three else 1 for store in stores}
    schedule = {"purge_deadline_s": options.purge, "patrol_every_s": 15, "patrol_percent": 5}
    stores += [{"name": name + "rep", "primary": name} for name in options.replicas]
    return {
        "authority_nodes": options.authority,
        "stores": stores,
        "shards": options.three,
        "nodes": options.nodes,
        "copies": copies,
        "schedules": dict.fromkeys(copies, schedule),
        "leases": {name: {"seconds": 2} for name in options.three if options.lease},
    }


def record_webhooks(cluster):
    added = cluster.cli("webhook", "add", "desk", f"http://127.0.0.1:{HOOK_PORT}/")
    secret = base64.b64decode(re.search(r"whsec_(\S+)", added.stdout)[1])
    hooks, lock = open(cluster.out / "hooks.jsonl", "w", buffering=1), threading.Lock()

    class Desk(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_POST(self):
            head = self.headers
            body = self.rfile.read(int(head["Content-Length"]))
            text = f"{head['webhook-id']}.{head['webhook-timestamp']}.".encode() + body
            signature = base64.b64encode(hmac.digest(secret, text, hashlib.sha256)).decode()
            hook = {"op": "hook", "t0": now(), "t1": now(), "id": head["webhook-id"]}
            hook["message"] = json.loads(body)
            hook["signed"] = "v1," + signature in head["webhook-signature"]
            with lock:
                hooks.write(json.dumps(hook) + "\n")
            self.send_response(204)
            self.end_headers()

        def log_message(self, *_):
            pass

    desk = http.server.ThreadingHTTPServer(("127.0.0.1", HOOK_PORT), Desk)
    desk.handle_error = lambda *_: None
    threading.Thread(target=desk.serve_forever, daemon=True).start()


class Run:
    def __init__(self, options):
        self.options, self.out, self.load = options, options.out, None
        self.small = options.rate <= LARGEST_SMALL_RATE
        heap = "-Xmx512m -XX:TieredStopAtLevel=1" if self.small else "-Xmx2g"
        os.environ.setdefault("CENOTAPH_NODE_OPTS", heap)
        self.out.mkdir(parents=True, exist_ok=True)
        self.cluster = rig.Cluster(self.out, options.old or rig.COMMAND, 3 if self.small else 24)
        self.stage = Stage(options, self.cluster)
        self.note = self.stage.note

    def start(self):
        c, options = self.cluster, self.options
        c.lay_out(topology(options), options.tls)
        record_webhooks(c)
        if options.archive:
            (c.dir / "archive").mkdir()
            c.cli("archive", "set", c.dir / "archive").check_returncode()
        c.start_all()
        c.syncs(c.nodes, "slow", options.slow)

        # Apps are upgraded after the cluster, so the load uses the first release's client.
        classes, jars = self.out / "classes", rig.jars(c.command)
        sources = rig.HERE.glob("load/*.java")
        subprocess.run(["javac", "-proc:none", "-cp", jars, "-d", classes, *sources], check=True)
        small = ["-Xmx900m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"]
        java = [
            "java",
            *(small if self.small else ["-Xmx6g", "-Xmn2g"]),
            "-cp",
            f"{classes}:{jars}",
        ]
        numbers = map(str, (options.rate, options.seconds + 200, options.pace))
        self.load = subprocess.Popen(
            [*java, "load.Load", c.dir / "cluster.json", self.out / "record.jsonl", *numbers],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=open(self.out / "logs/load.log", "w"),
            text=True,
            group=c.gid["client"],
        )
        self.load.stdout.readline()
        self.note("begin")

    def tell(self, command):
        self.note(command)
        print(command, file=self.load.stdin, flush=True)
        self.load.stdout.readline()

    def cause_faults(self):
        stage, options = self.stage, self.options
        time.sleep(5)
        # So that a disk can go back to before every change of shape.
        for node in self.cluster.nodes:
            self.note("fault", kind="snapshot", nodes=[node], span=0)
            self.cluster.save(node)
            self.note("over", nodes=[node])
            stage.saved.add(node)
        end = time.monotonic() + options.seconds
        jobs = [partial(Lane(stage, number).run, end) for number in range(options.lanes)]
        jobs += [partial(Operator(stage, end).carry_out, steps) for steps in options.steps]
        jobs += [Operator(stage, end).upgrade] if options.old else []
        together(lambda job: job(), jobs)

    def store_nodes(self):
        return set(self.cluster.nodes) - set(self.cluster.authority) - self.stage.leaving

    def settle(self):
        """Says whether every node has come back."""
        c = self.cluster
        self.note("calm")
        if "signature" in (early := c.ask("GET", "/v1/audit/checkpoint")):
            (self.out / "early.json").write_text(json.dumps(early))
        if not (self.stage.await_serving(c.nodes, 60) and until(c.in_sync, 45, 1)):
            out = [node for node in c.nodes if not c.ready(node)]
            self.note("STUCK", nodes=out, status=c.cli("status").stdout, shards=c.shards())
            self.tell("quit")
            return False
        for store in c.stores:
            c.ask("POST", f"/v1/stores/{store}/resume")
        time.sleep(3)
        self.tell("stop")
        if not until(lambda: c.ask("GET", "/v1/erasures/counts").get("partial") == 0, 30, 1):
            first = c.ask("GET", "/v1/erasures?state=partial&limit=3")
            self.note("STUCK_PARTIAL", first=first, status=c.cli("status").stdout)

        def spooling():
            some = re.compile(rb"^cenotaph_audit_spool_bytes\S* (?!0\.0$)", re.M)
            metrics = {node: c.call(node, "GET", "/metrics")[1] for node in self.store_nodes()}
            return [node for node, text in metrics.items() if some.search(text or b"")]

        if not until(lambda: not spooling(), 40, 1):
            self.note("STUCK", nodes=spooling(), why="spool")
        time.sleep(5)
        return True

    def inspect(self):
        c = self.cluster
        self.tell("look")
        # A large store may need longer. Only the copies that say they have purged are judged.
        excused = () if self.small else (subprocess.TimeoutExpired,)
        with contextlib.suppress(*excused):
            done = c.cli("purge", "--wait", timeout=300 if self.small else 75)
            self.note("purged", code=done.returncode, said=said(done))
        self.tell("proof")
        values_on = self.stage.values_on
        together(lambda n: self.note("bytes", node=n, found=values_on(n)), self.store_nodes())
        self.note("alerts", items=c.ask("GET", "/v1/alerts"))
        self.verify_proof()

        # This makes other copies lead, so that their rows are read too.
        for turn in range(2):
            shards = [c.shards(store) for store in self.stage.replicated]
            gone = [each[turn % len(each)]["primary"] for each in shards if each]
            self.stage.kill(*filter(None, gone))
            time.sleep(1)
            self.tell("scan")
            if turn == 0:
                self.stage.start(*filter(None, gone))
                until(c.in_sync, 40, 1)
        self.tell("quit")

    def verify_proof(self):
        key, audit, early = (self.out / name for name in ("key.pem", "audit.jsonl", "early.json"))
        key.write_text(self.cluster.cli("public-key").stdout)

        def verify(what, file, *more, want=0):
            words = [rig.COMMAND, "verify", file, "--key", key, *more]
            done = subprocess.run(words, capture_output=True, text=True)
            self.note(what, code=done.returncode, want=want, why=said(done))

        exported = self.cluster.cli("audit-export", "-o", audit)
        self.note("verify", code=exported.returncode, why=said(exported))
        verify("verify", audit, *(["--extends", early] if early.exists() else []))
        with open(self.out / "record.jsonl") as record:
            lines = [line for line in record if line.startswith('{"op":"cert"')]
        last = json.loads([line for line in lines if '"signature"' in line][-1])["body"]
        for certificate, want in ((last, 0), ({**last, "subject": "other"}, 1)):
            (self.out / "cert.json").write_text(json.dumps(certificate))
            verify("verify_cert", self.out / "cert.json", want=want)

    def close(self, *_):
        if self.load:
            self.load.kill()
        self.cluster.kill(list(self.cluster.known))


def main():
    options = read_options()
    rig.enter_own_namespaces()
    run = Run(options)
    for number in (signal.SIGTERM, signal.SIGINT):
        signal.signal(number, lambda *_: (run.close(), os._exit(1)))
    try:
        run.start()
        run.cause_faults()
        if run.settle():
            run.inspect()
    finally:
        run.close()


if __name__ == "__main__":
    main()

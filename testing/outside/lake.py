"""Operators' procedures in a sequence that a seed draws, on an Iceberg table that PyIceberg writes.

Each meets a round that is under way. Every write also goes to a plain twin table. After each
procedure the two must have the same live rows, and once the erasures settle, no file has a dead one.
"""

import collections
import contextlib
import http.client
import http.server
import io
import itertools
import json
import os
import shutil
import subprocess
import sys
import threading
import time
import urllib.request
from pathlib import Path

os.environ["AWS_EC2_METADATA_DISABLED"] = "true"

import pyarrow
import pyarrow.fs
import pyarrow.parquet
from pyiceberg.catalog.rest import RestCatalog
from pyiceberg.exceptions import CommitFailedException

from cluster import command, eventually, require, running
from customers import STORE
from procedures import Operator

LAKE, TABLE, TWIN = "lake", "db.payments", "db.twin"
KEY, SECRET, REGION = "test-key", "test-secret", "us-east-1"
SCHEMA = pyarrow.schema(
    [
        ("id", pyarrow.int64()),
        ("customer", pyarrow.string()),
        ("generation", pyarrow.int64()),
        ("tags", pyarrow.list_(pyarrow.string())),
    ]
)
CATALOG = Path(__file__).resolve().parents[2] / "examples/iceberg/catalog/run"
JARS = Path(os.environ.get("LAKE_JARS", f"{sys.prefix}/jars")).resolve()
PORTS = "s3.port s3.port.iceberg s3.port.grpc master.port master.port.grpc".split()
PORTS += "filer.port filer.port.grpc volume.port volume.port.grpc".split()


class OneAtATime(http.server.BaseHTTPRequestHandler):
    """Puts commits in a line. One that loses then leaves no metadata file to be asked about."""

    commits = threading.Lock()

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        link = http.client.HTTPConnection("127.0.0.1", self.server.catalog_port, timeout=60)
        turn = self.commits if self.command == "POST" else contextlib.nullcontext()
        with turn, contextlib.closing(link), contextlib.suppress(OSError):
            link.request(self.command, self.path, body, {"Content-Type": "application/json"})
            reply = link.getresponse()
            answer = reply.read()
            self.send_response(reply.status)
            self.send_header("Content-Type", "application/json")
            self.send_header("Content-Length", len(answer))
            self.end_headers()
            self.wfile.write(answer)

    do_POST = do_GET

    def log_message(self, *_):
        pass


class Server:
    """SeaweedFS as the S3 server, and Iceberg's own catalog. One folder has the data of both."""

    def __init__(self, folder, port):
        self.folder, self.port, self.data = folder, port, folder / "weed"
        front = http.server.ThreadingHTTPServer(("127.0.0.1", port + len(PORTS)), OneAtATime)
        front.catalog_port = port + len(PORTS) + 1
        threading.Thread(target=front.serve_forever, daemon=True).start()
        self.front = front
        self.s3, self.catalog = f"http://127.0.0.1:{port}", f"http://127.0.0.1:{front.server_port}"
        self.files = pyarrow.fs.S3FileSystem(
            access_key=KEY,
            secret_key=SECRET,
            region=REGION,
            endpoint_override=self.s3,
            allow_bucket_creation=True,
        )
        self.processes = []
        self.data.mkdir()
        keys = [{"accessKey": KEY, "secretKey": SECRET}]
        user = {"name": "lake", "actions": ["Admin", "Read", "Write", "List"], "credentials": keys}
        (folder / "users.json").write_text(json.dumps({"identities": [user]}))

    def start(self):
        words = "weed -logtostderr server -ip=127.0.0.1 -master.peers=none -master.telemetry=false"
        words += " -master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0 -s3"
        words += " -volume.preStopSeconds=0"
        ports = [f"-{name}={self.port + n}" for n, name in enumerate(PORTS)]
        paths = [f"-dir={self.data}", f"-s3.config={self.folder}/users.json"]
        self._spawn("weed", *words.split(), *ports, *paths)
        eventually("the S3 server takes writes", self._takes_writes)
        port, database = self.front.catalog_port, self.data / "catalog.db"
        self._spawn("catalog", CATALOG, JARS, port, database, self.s3, KEY, SECRET)
        eventually("the catalog listens", self._listens)

    def _spawn(self, name, *words):
        with open(self.folder / f"{name}.log", "a") as log:
            self.processes.append(
                subprocess.Popen(list(map(str, words)), cwd=self.data, stdout=log, stderr=log)
            )

    def _takes_writes(self):
        try:
            self.files.create_dir("lake")
            with self.files.open_output_stream("lake/probe") as probe:
                probe.write(b"probe")
            return True
        except OSError:
            return False

    def _listens(self):
        try:
            return urllib.request.urlopen(self.catalog + "/v1/config", timeout=5).close() is None
        except OSError:
            return False

    def with_own_catalog(self):
        """The settings for SeaweedFS's own catalog, which reuses its metadata files' names."""
        master, filer = (f"127.0.0.1:{self.port + n}.{self.port + n + 1}" for n in (3, 5))
        subprocess.run(
            ["weed", "shell", "-master", master, "-filer", filer],
            input=b"s3tables.bucket -create -name reusing -account admin",
            capture_output=True,
            check=True,
        )
        return {"catalog": f"http://127.0.0.1:{self.port + 1}", "prefix": "reusing"}

    def stop(self):
        # A catalog that dies in a commit leaves a state that the table's owners must answer for.
        with OneAtATime.commits:
            while self.processes:
                process = self.processes.pop()
                process.kill()
                process.wait()


class Lake:
    def __init__(self, cluster, server, random):
        self.cluster, self.server, self.random = cluster, server, random
        self.generations = {f"cus-{n}": 1 for n in range(60)}
        self.ids = itertools.count()
        s3 = {"endpoint": server.s3, "access-key-id": KEY, "secret-access-key": SECRET}
        self.s3 = {f"s3.{name}": value for name, value in {**s3, "region": REGION}.items()}
        self.catalog = RestCatalog(LAKE, uri=server.catalog, **self.s3)
        self.catalog.create_namespace("db")
        for name in TABLE, TWIN:
            self.catalog.create_table(name, SCHEMA)

    def join(self):
        s3 = {"endpoint": self.server.s3, "region": REGION, "access_key": KEY, "secret_key": SECRET}
        tables = {TABLE: {"subject": "customer", "generation": "generation"}}
        settings = {"s3": s3, "tables": tables, "keep_snapshots_s": 1}
        file = self.server.folder / "lake.json"
        kind = "--kind iceberg --level counted".split()
        add = ["store", "add", LAKE, *kind, "--settings-file", file]

        reusing = self.server.with_own_catalog()
        catalog = RestCatalog(LAKE, uri=reusing["catalog"], prefix=reusing["prefix"], **self.s3)
        catalog.create_namespace("db")
        catalog.create_table(TABLE, SCHEMA)
        file.write_text(json.dumps({**settings, **reusing}))
        refused = command(*add, "--dir", self.cluster.folder)
        require(refused.returncode, "A catalog that reuses file names was taken")

        file.write_text(json.dumps({**settings, "catalog": self.server.catalog}))
        self.cluster.do(*add)

    def join_with_rows_of_unknown_age(self):
        subject = "cus-0"
        self.write(stale=[subject])
        self.erase(subject)
        erasure = self.last_erasure
        self.reopen(subject)
        self.write()
        self.join()
        path = f"/v1/erasures/{erasure}"
        eventually(
            "the erasure asks about the rows",
            lambda: "reopened-rows" in json.dumps(self.cluster.ask("GET", path)),
        )
        require(self.rows(TABLE) == self.rows(TWIN), "Rows of unknown age went unasked")
        self.cluster.do("store", "reopened-rows", LAKE, erasure, "old", "--reason", "Old", "--yes")
        self.settle()

    def reopen(self, subject):
        tombstone = self.generations[subject]
        eventually(
            f"{subject} is reopened",
            lambda: self.cluster.attempt("reopen", subject, "--expected-generation", tombstone),
        )
        self.generations[subject] += 1

    def live(self):
        return [subject for subject, generation in self.generations.items() if generation % 2]

    def write(self, stale=()):
        owners = [(subject, self.generations[subject]) for subject in self.live()]
        rows = [
            {"id": next(self.ids), "customer": subject, "generation": generation, "tags": [subject]}
            for subject, generation in owners + [(subject, None) for subject in stale]
        ]
        rows = pyarrow.Table.from_pylist(rows, SCHEMA)

        def appended(name):
            try:
                return self.catalog.load_table(name).append(rows) is None
            except (CommitFailedException, FileNotFoundError):
                # A round has moved main, and may even have expired the snapshot that was loaded.
                return False

        for name in TABLE, TWIN:
            eventually("an append wins", lambda name=name: appended(name))

    def erase(self, subject=None):
        subject = subject or self.random.choice(self.live())
        body = {"subject": subject, "expected_generation": self.generations[subject]}
        self.last_erasure = self.cluster.ask("POST", "/v1/erasures", body)["id"]
        self.generations[subject] += 1
        return subject

    def is_live(self, row):
        return (row["generation"] or 1) == self.generations[row["customer"]]

    def rows(self, name):
        def read():
            try:
                return [self.catalog.load_table(name).scan().to_arrow().sort_by("id").to_pylist()]
            except OSError:
                # A round has expired the snapshot, or the server is starting.
                return None

        return eventually(f"{name} can be read", read)[0]

    def require_no_loss(self):
        rows, twin = (
            [row for row in self.rows(name) if self.is_live(row)] for name in (TABLE, TWIN)
        )
        require(rows == twin, f"The table has {len(rows)} live rows, and its twin {len(twin)}")

    def states(self):
        return collections.Counter(e["state"] for e in self.cluster.listed("/v1/erasures"))

    def settle(self):
        self.cluster.do("store", "round", LAKE)
        eventually("every erasure settles", lambda: not self.states()["partial"])
        self.require_no_loss()
        require(all(map(self.is_live, self.rows(TABLE))), "The table shows an erased row")

    def dead_rows_in_files(self):
        """PyIceberg leaves the files of a commit that lost, so only those of a snapshot count."""
        s3 = self.server.files
        table = self.catalog.load_table(TABLE)
        paths = {
            task.file.file_path.removeprefix("s3://")
            for snapshot in table.snapshots()
            for task in table.scan(snapshot_id=snapshot.snapshot_id).plan_files()
        }
        own = f"{table.location().removeprefix('s3://')}/data/cenotaph-{table.metadata.table_uuid}"
        paths |= {file.path for file in s3.get_file_info(pyarrow.fs.FileSelector(own))}
        dead = []
        for path in (path for path in paths if path.endswith(".parquet")):
            with s3.open_input_file(path) as stream:
                rows = pyarrow.parquet.ParquetFile(io.BytesIO(stream.read())).read().to_pylist()
            dead += [row for row in rows if not self.is_live(row)]
        return dead


class LakeOperator(Operator):
    def __init__(self, cluster, lake, random):
        super().__init__(cluster, None, random, 1)
        self.lake = lake

    def choices(self):
        steps = [self.kill_hubs, self.crash_everything, self.restart_server, self.restore_lake]
        steps += [self.restore_authority, self.recover_authority]
        return [*steps, self.reopen, self.hold, self.pause]

    def kill_hubs(self):
        for hub in self.cluster.nodes_of("(hub)"):
            with self.stopped(hub, cleanly=False):
                self.lake.write()

    def restart_server(self):
        self.lake.settle()
        self.lake.server.stop()
        self.lake.erase()
        self.cluster.do("store", "round", LAKE)
        time.sleep(1)
        require(self.lake.states()["partial"], "An erasure settled while the lake was down")
        eventually(
            "status names the lake's fault",
            lambda: f"{LAKE} is faulty" in command("status", "--dir", self.cluster.folder).stdout,
        )
        self.lake.server.start()

    def restore_lake(self):
        lake, backup = self.lake, self.lake.server.folder / "backup"
        lake.settle()
        lake.server.stop()
        shutil.copytree(lake.server.data, backup)
        lake.server.start()
        subject = lake.erase()
        erasure = lake.last_erasure
        lake.settle()
        lake.server.stop()
        shutil.rmtree(lake.server.data)
        backup.rename(lake.server.data)
        lake.server.start()
        eventually(
            "the restored rows are recorded as a lapse",
            lambda: self.cluster.ask("GET", f"/v1/erasures/{erasure}")["stores"][LAKE]["lapses"],
        )
        eventually(
            "the restored rows go with no order",
            lambda: all(row["customer"] != subject for row in lake.rows(TABLE)),
        )

    def reopen(self):
        subject = self.lake.erase()
        self.lake.settle()
        self.lake.reopen(subject)
        self.lake.write(stale=[subject])
        self.lake.erase()

    def hold(self):
        subject = self.random.choice([s for s in self.lake.live() if self.lake.generations[s] == 1])
        hold = self.cluster.ask("POST", "/v1/holds", {"subject": subject, "reason": "A case"})
        require(not self.cluster.attempt("erase", subject, "--yes"), "A held subject was erased")
        self.lake.erase(self.random.choice([s for s in self.lake.live() if s != subject]))
        self.lake.settle()
        self.cluster.do("hold", "lift", hold["id"], "--yes")
        eventually(
            "the held erasure starts",
            lambda: self.cluster.ask("GET", f"/v1/subjects/{subject}")["erased"],
        )
        self.lake.generations[subject] += 1

    def pause(self):
        self.lake.settle()
        self.cluster.do("store", "pause", LAKE)
        subject = self.lake.erase()
        self.cluster.attempt("store", "round", LAKE)
        time.sleep(3)
        rows = self.lake.rows(TABLE)
        require(any(row["customer"] == subject for row in rows), "A paused store was swept")
        self.cluster.do("store", "resume", LAKE)


def check(random, folder, port):
    server = Server(folder, port)
    try:
        server.start()
        topology = {"hubs": 2, "stores": [{"name": STORE, "kind": "key-value"}]}
        with running(folder, port + len(PORTS) + 2, topology) as cluster:
            lake = Lake(cluster, server, random)
            lake.join_with_rows_of_unknown_age()
            operator = LakeOperator(cluster, lake, random)
            for step in random.sample(operator.choices(), len(operator.choices())):
                print(" ", step.__name__)
                lake.write()
                lake.erase()
                cluster.do("store", "round", LAKE)
                time.sleep(random.random())
                step()
                operator.settle()
                lake.require_no_loss()
                lake.settle()
                # The last round that was asked for may still be under way, and expire its own seal.
                with OneAtATime.commits:
                    require(not lake.dead_rows_in_files(), "A file has an erased row")
            eventually("every alert ends", lambda: not cluster.listed("/v1/alerts"))
    finally:
        server.stop()
        server.front.shutdown()
        server.front.server_close()

"""Operators' procedures in a sequence that a seed draws, beside a service with a local fence.

After each, and at once after every acknowledgement, the service must refuse and hide each erased
subject and serve each live one. While it goes by its own guards, no erasure may be acknowledged
without it. A ledger row under a legal hold must outlast them all, and so must a certificate.
"""

import contextlib
import sqlite3
import sys
import threading
import time
from pathlib import Path
from socketserver import ThreadingMixIn
from wsgiref.simple_server import WSGIRequestHandler, WSGIServer, make_server

from cluster import eventually, require, running, succeed
from customers import STORE
from procedures import Operator

sys.path.append(str(Path(__file__).resolve().parents[2] / "sdk/python"))
import cenotaph

SERVICE = "payments"
TOKEN = "the-hubs-token"


class _Server(ThreadingMixIn, WSGIServer):
    pass


class _Quiet(WSGIRequestHandler):
    def log_message(self, *words):
        pass


def delete(tx, subject, limit):
    chosen = "SELECT rowid FROM payments WHERE customer = ? LIMIT ?"
    return tx.execute(f"DELETE FROM payments WHERE rowid IN ({chosen})", (subject, limit)).rowcount


def count(tx, subject):
    return tx.execute("SELECT count(*) FROM payments WHERE customer = ?", (subject,)).fetchone()[0]


def count_kept(tx, subject):
    return tx.execute("SELECT count(*) FROM ledger WHERE customer = ?", (subject,)).fetchone()[0]


def dates(tx, subject):
    query = "SELECT min(due), max(due) FROM ledger WHERE customer = ?"
    return tx.execute(query, (subject,)).fetchone()


def delete_due(tx, subject, limit):
    query = "DELETE FROM ledger WHERE customer = ? AND due <= datetime()"
    return tx.execute(query, (subject,)).rowcount


class Payments:
    """The service, and what its callers were told."""

    def __init__(self, cluster, port):
        self.cluster, self.port = cluster, port
        self.file = cluster.folder.with_name("payments.db")
        self.generations = {f"cus-{n}": 1 for n in range(24)}
        self.rows = dict.fromkeys(self.generations, 0)
        with contextlib.closing(self.connect()) as database:
            database.executescript("PRAGMA journal_mode = WAL; CREATE TABLE payments (customer)")
        self.sql("CREATE TABLE ledger (customer, due)")
        self.start()

    def connect(self):
        return sqlite3.connect(self.file, timeout=60)

    def sql(self, statement):
        with contextlib.closing(self.connect()) as database, database:
            return database.execute(statement).fetchall()

    def start(self):
        gate = cenotaph.Cluster(self.cluster.folder / "app.json").gate(SERVICE)
        database = cenotaph.SQLite(self.connect)
        kept = [cenotaph.Kept("ledger", "Tax law", count_kept, dates, delete_due)]
        self.service = cenotaph.Service(gate, database, delete=delete, count=count, kept=kept)
        self.listen()

    def listen(self):
        app = cenotaph.application(self.service, TOKEN)
        self.server = make_server("127.0.0.1", self.port, app, _Server, _Quiet)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def hang_up(self):
        self.server.shutdown()
        self.server.server_close()

    def live(self):
        return [subject for subject, generation in self.generations.items() if generation % 2]

    def erased(self):
        return [subject for subject in self.generations if subject not in self.live()]

    def pay(self, subject, generation):
        with self.service.write(subject, generation) as tx:
            tx.execute("INSERT INTO payments VALUES (?)", (subject,))

    def shown(self, subject):
        return self.service.read(subject, lambda tx: count(tx, subject)).value or 0

    def check(self, subjects=None):
        for subject in subjects or self.generations:
            generation = self.generations[subject]
            if generation > 1:
                with contextlib.suppress(cenotaph.Refused):
                    self.pay(subject, generation - 1 - generation % 2)
                    require(False, f"A write from before the erasure of {subject} was accepted")
            if generation % 2:
                self.pay(subject, generation)
                self.rows[subject] += 1
            shown = self.shown(subject)
            require(shown == self.rows[subject], f"{subject} has {shown} rows")


class ServiceOperator(Operator):
    def __init__(self, cluster, payments, random):
        super().__init__(cluster, None, random, copies=1)
        self.payments, self.fence = payments, "gate"

    def choices(self):
        steps = [self.crash_everything, self.restore_authority, self.recover_authority]
        steps += [self.restart_hub, self.restore_database, self.reopen, self.hold, self.outage]
        return [*steps, self.change_fence, self.lose_hubs_and_authority]

    def settle(self):
        super().settle()
        eventually(f"the fence is {self.fence}", lambda: self.payments.service.fence == self.fence)

    def ask_to_erase(self, subject):
        body = {"subject": subject, "expected_generation": self.payments.generations[subject]}
        return "POST", "/v1/erasures", body

    def erase(self, subject=None, away=True, meanwhile=lambda: None):
        """The service is `away` from the hubs at first."""
        payments, cluster = self.payments, self.cluster
        subject = subject or self.random.choice(payments.live())
        payments.hang_up()
        meanwhile()
        if self.fence == "local" and away:
            authority = cluster.nodes[cluster.authority()[0]]["http"]
            status, _ = cluster.call(authority, *self.ask_to_erase(subject))
            require(status == 503, f"With the service away, an erasure gave {status}")
        payments.listen()
        erasure = cluster.ask(*self.ask_to_erase(subject))["id"]
        payments.generations[subject] += 1
        payments.rows[subject] = 0
        payments.check([subject])
        return subject, erasure

    def change_fence(self):
        self.fence = "local" if self.fence == "gate" else "gate"
        self.cluster.do("store", "fence", SERVICE, self.fence, "--wait")

    def restart_hub(self):
        with self.stopped(self.random.choice(self.cluster.nodes_of("(hub)")), cleanly=False):
            self.erase()

    def lose_hubs_and_authority(self):
        """The backup is from before the fence was local, so only the service's database knows."""
        hubs = self.cluster.nodes_of("(hub)")
        self.cluster.kill(*hubs)
        self.restore_authority("--lost", ",".join(hubs))
        subject = self.random.choice(self.payments.live())
        authority = self.cluster.nodes[self.cluster.authority()[0]]["http"]
        status, _ = self.cluster.call(authority, *self.ask_to_erase(subject))
        require(status == 503, f"With no hub to look at the service, an erasure gave {status}")
        self.cluster.do("up")
        self.cluster.do("store", "fence", SERVICE, self.fence, "--wait")
        self.settle()
        self.erase(subject, away=False)

    def restore_authority(self, *options):
        everyone = self.cluster.authority()
        self._rebuild_authority(everyone, "restore", "--from", self.authority_backup, *options)

    def outage(self):
        if self.fence == "gate":
            self.change_fence()
            self.settle()
        subjects = [s for s in self.payments.generations if self.payments.rows[s]]
        self.cluster.kill(*self.cluster.nodes)
        self.payments.check(subjects + self.payments.erased())
        self.cluster.do("up")

    def reopen(self):
        subject, erasure = self.erase()
        eventually("it is complete", lambda: self.state_of(erasure) == "complete")
        body = {"expected_generation": self.payments.generations[subject]}
        self.cluster.ask("POST", f"/v1/subjects/{subject}/reopen", body)
        self.payments.generations[subject] += 1

    def hold(self):
        subject = self.random.choice(self.payments.live())
        hold = self.cluster.ask("POST", "/v1/holds", {"subject": subject, "reason": "A court"})
        self.cluster.attempt("erase", subject, "--yes")
        self.payments.check([subject])
        self.erase(subject, meanwhile=lambda: self.cluster.do("hold", "lift", hold["id"], "--yes"))

    def restore_database(self):
        payments, copy = self.payments, sqlite3.connect(":memory:")
        with contextlib.closing(payments.connect()) as database:
            database.backup(copy)
            self.erase()
            payments.hang_up()
            copy.backup(database)
        payments.start()

    def keep_evidence(self):
        """Holds an erased subject's ledger row, which then falls due. The backup has all that."""
        cluster = self.cluster
        self.payments.sql("INSERT INTO ledger VALUES ('witness', datetime('now', '+1 day'))")
        self.kept = cluster.erase("witness")
        eventually("it is settled", lambda: self.state_of(self.kept) == "settled")
        self.certificate = cluster.ask("GET", f"/v1/erasures/{self.kept}/certificate")
        cluster.ask("POST", "/v1/holds", {"subject": "witness", "reason": "Evidence"})
        self.payments.sql("UPDATE ledger SET due = datetime()")
        self.back_up_authority()

    def release_evidence(self):
        cluster = self.cluster
        require(self.payments.sql("SELECT * FROM ledger"), "A held row was deleted")
        (hold,) = [one for one in cluster.listed("/v1/holds") if one["subject"] == "witness"]
        cluster.do("hold", "lift", hold["id"], "--yes")
        # Its pauses grow while the hold lasts, and a new hub has none.
        self.crash_everything()
        eventually("it is complete", lambda: self.state_of(self.kept) == "complete")
        first = cluster.listed(f"/v1/erasures/{self.kept}/certificates")[0]
        require(first == self.certificate, "The first certificate is another")
        answered = cluster.ask("GET", f"/v1/erasures/{self.kept}")["first_answered_at"]
        require(answered == first["first_answered_at"], "The time of the first answer has moved")

    def report(self):
        key, report = (self.cluster.folder.with_name(name) for name in ("key.pem", "report.csv"))
        self.cluster.do("public-key", "-o", key)
        month = time.strftime("%Y-%m", time.gmtime())
        self.cluster.do("report", "--month", month, "--csv", "-o", report)
        succeed("verify", report, "--key", key)

    def state_of(self, erasure):
        return self.cluster.ask("GET", f"/v1/erasures/{erasure}")["state"]


def check(random, folder, port):
    topology = {"hubs": 2, "stores": [{"name": STORE, "kind": "key-value"}]}
    with running(folder, port + 1, topology) as cluster:
        payments = Payments(cluster, port)
        try:
            (folder / "token").write_text(TOKEN)
            where = ("--url", f"http://127.0.0.1:{port}", "--token-file", folder / "token")
            cluster.do("store", "add", SERVICE, "--kind", "service", "--level", "fenced", *where)
            operator = ServiceOperator(cluster, payments, random)
            operator.keep_evidence()
            steps = operator.choices()
            for step in [operator.change_fence, *random.sample(steps, len(steps))]:
                print(" ", step.__name__, "with the fence", operator.fence)
                step()
                operator.settle()
                payments.check()
                operator.erase()
            operator.release_evidence()
            operator.report()
            eventually(
                "every erasure is complete",
                lambda: {one["state"] for one in cluster.listed("/v1/erasures")} == {"complete"},
            )
            eventually("every alert ends", lambda: not cluster.listed("/v1/alerts"))
        finally:
            payments.hang_up()

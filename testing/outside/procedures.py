"""Operators' procedures in a sequence that a seed draws, on a store that it also draws.

The manual says of each that it loses nothing. So after each, every confirmed row must be served and
no erased one. At the end every erasure must be complete, and no alert may stand.
"""

import contextlib
import shutil
import time

from cluster import NO_ANSWER, eventually, require, running, within
from customers import STORE, Customers, value_of

REPLICA = "mirror"
STEPS = 8


def empty(folder):
    for entry in folder.glob("*"):
        shutil.rmtree(entry) if entry.is_dir() else entry.unlink()


def flip(folder, text):
    """Changes a bit of the text in one of the folder's files, but not in that file's hard links."""
    for file in sorted(folder.rglob("*"), reverse=True):
        if file.is_file() and text in (content := bytearray(file.read_bytes())):
            content[content.index(text) + 1] ^= 1
            file.unlink()
            file.write_bytes(content)
            print("    damaged", file.relative_to(folder.parent))
            return


class Operator:
    def __init__(self, cluster, customers, random, copies):
        self.cluster, self.customers, self.random, self.copies = cluster, customers, random, copies
        # A raise moves no copy, so it needs the nodes to be as they were laid out, one to a shard.
        self.can_be_raised = copies == 1 and len(self.shards()) == 1
        self.back_up_authority()

    def shards(self):
        return self.cluster.listed("/v1/shards?store=" + STORE)

    def holder(self):
        holders = {copy["node"] for shard in self.shards() for copy in shard["copies"]}
        return self.random.choice(sorted(holders))

    def at_rest(self):
        splitting = [s for s in self.cluster.listed("/v1/splits") if s["state"] != "done"]
        return not splitting and not self.cluster.listed("/v1/moves")

    def settle(self):
        cluster = self.cluster
        for node in cluster.nodes:
            eventually(f"{node} is ready", lambda node=node: cluster.readiness(node) == 200)
        eventually("splits and moves end", self.at_rest)
        eventually(
            "every copy is in sync",
            lambda: all(c["in_sync"] and s["primary"] for s in self.shards() for c in s["copies"]),
        )

    @contextlib.contextmanager
    def stopped(self, node, cleanly=True):
        self.cluster.do("stop", node) if cleanly else self.cluster.kill(node)
        yield self.cluster.home(node)
        self.cluster.do("start", node)

    def await_listening(self, node):
        eventually(f"{node} listens", lambda: self.cluster.readiness(node) != NO_ANSWER)

    def any_text(self):
        return value_of(*self.customers.any_row()).partition(b">")[0]

    def choices(self):
        steps = [self.replace_node, self.back_up, self.restart, self.crash_everything]
        steps += [self.restore, self.lose_data, self.lose_log, self.put_back_old_data]
        steps += [self.damage_data, self.damage_backup, self.damage_log, self.purge]
        steps += [self.lose_backups, self.interrupt_move, self.interrupt_move]
        steps += [self.back_up_authority, self.restore_authority, self.recover_authority]
        if len(self.shards()) < 4:
            steps += [self.split, self.interrupt_split] * 2
        if len(self.cluster.nodes_of(STORE)) <= self.copies:
            steps += [self.rebalance]
        if self.can_be_raised:
            steps += [self.raise_copies]
        return steps

    def split(self):
        self.cluster.do("store", "split", STORE, "--yes")

    def add_node(self):
        self.can_be_raised = False
        self.cluster.do("node", "add", STORE, "--yes")

    def replace_node(self):
        node = self.holder()
        self.add_node()
        self.cluster.do("node", "drain", node, "--yes", "--wait")

    def interrupt(self):
        nodes = self.cluster.nodes_of(STORE)
        node, fault = self.random.choice(nodes), self.random.choice(["node", "all", "authority"])
        print("    strikes", node if fault == "node" else fault)
        time.sleep(self.random.random() * 2)
        if fault == "node":
            with self.stopped(node, cleanly=False):
                pass
        elif fault == "all":
            self.crash_everything()
        else:
            self.restore_authority()

    def interrupt_split(self):
        self.split()
        self.interrupt()

    def interrupt_move(self):
        node = self.holder()
        self.add_node()
        self.cluster.ask("POST", f"/v1/nodes/{node}/drain", {})
        self.interrupt()
        self.cluster.do("node", "drain", node, "--yes", "--wait")

    def rebalance(self):
        self.add_node()
        self.cluster.do("store", "rebalance", STORE, "--yes", "--wait")

    def raise_copies(self):
        self.cluster.do("store", "copies", STORE, 3, "--wait")
        self.copies, self.can_be_raised = 3, False

    def back_up(self):
        self.cluster.do("backup", self.holder())

    def purge(self):
        self.cluster.do("purge", "--wait")

    def restart(self):
        with self.stopped(self.holder(), cleanly=self.random.random() < 0.5):
            pass

    def crash_everything(self):
        self.cluster.kill(*self.cluster.nodes)
        self.cluster.do("up")

    def restore(self):
        with self.stopped(node := self.holder()) as home:
            backed_up = any((home / "backups").glob("0*"))
            require(self.cluster.attempt("restore", node) or not backed_up, "A restore was refused")

    def lose_data(self):
        with self.stopped(self.holder(), cleanly=False) as home:
            empty(home / "data")

    def lose_log(self):
        self._harm_log(self.holder(), empty)

    def damage_log(self):
        self._harm_log(node := self.holder(), lambda log: flip(log, self.any_text()))
        self.renew_backups(node)

    def _harm_log(self, node, harm):
        """After a clean stop the data has every write, so an only copy's repair loses none."""
        only_copies = [
            s["shard"] for s in self.shards() if s["primary"] == node and self.copies == 1
        ]
        with self.stopped(node) as home:
            harm(home / "log")

        def repaired():
            if self.cluster.readiness(node) == 200:
                return True
            for shard in only_copies:
                self.cluster.attempt("accept-loss", node, "--shard", shard, "--yes")

        eventually(f"{node} is repaired", repaired)

    def lose_backups(self):
        with self.stopped(node := self.holder()) as home:
            empty(home / "backups")
        self.renew_backups(node)

    def renew_backups(self, node):
        self.settle()
        for _ in range(2):
            self.cluster.do("backup", node)

    def put_back_old_data(self):
        node, snapshot = self.holder(), self.cluster.folder.with_name("snapshot")
        with self.stopped(node) as home:
            shutil.copytree(home / "data", snapshot)
        self.customers.write()
        self.customers.erase()
        with self.stopped(node, cleanly=False):
            shutil.rmtree(home / "data")
            snapshot.rename(home / "data")

    def damage_data(self):
        """The damage goes unnoticed through other work, which may refuse but must spare the cure."""
        node, text = self.holder(), self.any_text()
        with self.stopped(node) as home:
            flip(home / "data", text)
        within(20, lambda: self.cluster.readiness(node) == 200)
        if len(self.shards()) < 4 and self.random.random() < 0.5:
            print("    splits")
            self.cluster.attempt("store", "split", STORE, "--yes")
            within(10, self.at_rest)
        else:
            for _ in range(2):
                self.cluster.attempt("backup", node)
        with self.stopped(node, cleanly=False):
            empty(home / "data")

    def damage_backup(self):
        """The newer of two backups is damaged when the data folder is lost."""
        node = self.holder()
        self.cluster.do("backup", node)
        self.customers.write()
        self.cluster.do("backup", node)
        with self.stopped(node) as home:
            newest = max((home / "backups").rglob("0*/"), key=lambda backup: backup.stat().st_mtime)
            flip(newest, b"<row k")
            empty(home / "data")
        self.renew_backups(node)

    def back_up_authority(self):
        node = self.cluster.authority()[0]
        self.cluster.do("backup", node)
        newest = max((self.cluster.home(node) / "backups").glob("*.zip"))
        self.authority_backup = shutil.copy(newest, self.cluster.folder.parent)

    def restore_authority(self):
        self._rebuild_authority(
            self.cluster.authority(), "restore", "--from", self.authority_backup
        )

    def recover_authority(self):
        self._rebuild_authority(self.cluster.authority()[1:], "recover")

    def _rebuild_authority(self, lost, verb, *options):
        cluster = self.cluster
        first, *others = cluster.authority()
        cluster.kill(first, *others)
        for node in lost:
            empty(cluster.home(node) / "data")
        for node in others:
            cluster.do("start", node)
        for node in others:
            self.await_listening(node)
        cluster.do(verb, first, *options, "--yes")
        cluster.do("hold", "confirm", "--yes")


def check(random, folder, port):
    kind = random.choice(["key-value", "append-log", "blob", "search", "queue"])
    copies, shards = random.choice([1, 1, 3]), random.choice([1, 1, 2])
    replicated, traffic = random.random() < 0.3, random.choice(["none", "between", "during"])
    stores = [{"name": STORE, "kind": kind}]
    if replicated:
        stores.append({"name": REPLICA, "primary": STORE})
    topology = {"stores": stores, "copies": copies, "shards": {STORE: shards}}
    print(f"{kind}, {copies=}, {shards=}, {replicated=}, {traffic=}")
    with running(folder, port, {**topology, "nodes": {STORE: copies}}) as cluster:
        customers = Customers(cluster, random)
        operator = Operator(cluster, customers, random, copies)
        customers.write()
        for _ in range(STEPS):
            if random.random() < 0.5:
                customers.erase()
            step = random.choice(operator.choices())
            print(" ", step.__name__)
            with customers.writing() if traffic == "during" else contextlib.nullcontext():
                step()
                operator.settle()
            customers.check()
            if replicated:
                eventually("the replica agrees", lambda: not customers.differences(REPLICA))
            if traffic == "between":
                customers.write()
        eventually(
            "every erasure is complete",
            lambda: (
                sorted((e["subject"], e["state"]) for e in cluster.listed("/v1/erasures"))
                == sorted((subject, "complete") for subject in customers.erased)
            ),
        )
        eventually("every alert ends", lambda: not cluster.listed("/v1/alerts"))

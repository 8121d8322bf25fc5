"""What operators do to the cluster while its nodes fail."""

import random
import signal
import threading
import time

from rig import COMMAND, together, until
from stage import said

STEPS = ("split", "drain", "rebalance", "abandon", "raise", "members", "recover", "rollback")
# Held by a command that rewrites the cluster's files.
FILES = threading.Lock()


class Operator:
    def __init__(self, stage, end):
        self.stage, self.cluster, self.note, self.end = stage, stage.cluster, stage.note, end
        self.random = random.Random(stage.options.seed)

    def carry_out(self, steps):
        for step in steps:
            time.sleep(self.random.uniform(2, 8))
            if time.monotonic() > self.end - 10:
                return
            what, _, store = step.partition(":")
            self.note("reshaping", step=what, store=store)
            if not getattr(self, what.replace("raise", "raise_copies"))(store):
                self.note("STUCK", step=what, store=store, status=self.cluster.cli("status").stdout)
                return
            self.note("reshaped", step=what, store=store)

    def in_time(self, probe):
        return until(probe, max(0, self.end - time.monotonic()) + 90, 1)

    def none_left(self, path, store):
        def over():
            items = self.cluster.ask("GET", path).get("items")
            return items is not None and not [item for item in items if item["store"] == store]

        return self.in_time(over)

    def insist(self, path, body=None):
        def taken():
            reply = self.cluster.ask("POST", path, body, 8)
            return reply and "status" not in reply

        return until(taken, 40, 1)

    def command(self, *words, adds_to=None, tries=6):
        """Runs a command until it works. It may add a node to a group."""
        c, new = self.cluster, []
        if adds_to:
            last = max(int(n.rsplit("-", 1)[1]) for n in c.known if c.group_of(n) == adds_to)
            new = [f"{adds_to}-{last + 1}"]
            c.prepare(*new, c.dir / "nodes" / new[0])
        for _ in range(tries):
            with FILES:
                self.stage.take(new)
                self.note("command", args=words)
                done = c.cli(*words, starts=new[0] if new else None)
                c.read()
                self.stage.release(new)
            self.note("commanded", args=words, code=done.returncode, said=said(done))
            if done.returncode == 0:
                return True
            time.sleep(3)

    def split(self, store):
        shards = until(lambda: self.cluster.shards(store), 60)
        self.insist(f"/v1/stores/{store}/split", {"from_shards": len(shards)})
        return self.none_left("/v1/splits", store)

    def add_node(self, store):
        """Gives a node that could move its copies to the new one."""
        shards = until(lambda: self.cluster.shards(store), 60)
        self.command("node", "add", store, "--yes", adds_to=store)
        return self.random.choice([copy["node"] for shard in shards for copy in shard["copies"]])

    def drain(self, store):
        old = self.add_node(store)
        self.stage.leaving.add(old)
        self.command("node", "drain", old, "--yes")
        moved = self.none_left("/v1/moves", store)
        if moved:
            self.command("node", "drain", old, "--yes", "--wait", tries=3)
        return moved

    def rebalance(self, store):
        self.add_node(store)
        self.command("store", "rebalance", store, "--yes")
        return self.none_left("/v1/moves", store)

    def abandon(self, store):
        self.cluster.ask("POST", f"/v1/nodes/{self.add_node(store)}/drain", {})
        time.sleep(self.random.uniform(0.2, 2))
        self.cluster.ask("POST", f"/v1/stores/{store}/abandon-moves")
        return self.none_left("/v1/moves", store)

    def raise_copies(self, store):
        c, stage = self.cluster, self.stage
        new = [f"{store}-1", f"{store}-2"]
        until(lambda: stage.take(new, disk_of=store), 120)
        for node in new:
            c.prepare(node, c.dir / "nodes" / node)
        self.command("store", "copies", store, "3", tries=8)
        stage.release(new)

        def raised():
            return c.in_sync(store) and all(len(s["copies"]) == 3 for s in c.shards(store))

        if self.in_time(raised):
            stage.replicated.add(store)
            stage.saved.difference_update(c.nodes_of(store))
            stage.short_of_a_disk.discard(store)
            return True

    def members(self, _):
        c = self.cluster
        if not self.command("authority", "add", adds_to="authority"):
            return False
        if not self.in_time(lambda: c.ask("GET", "/v1/authority/members").get("changing") is False):
            return False
        self.stage.leaving.add(old := c.authority[0])
        self.command("authority", "remove", old, "--yes", tries=15)
        return True

    def recover(self, _, old=False):
        """Stops the whole authority, and recovers it as docs/recovery.md says."""
        c, stage, held = self.cluster, self.stage, []

        def take_all():
            held.extend(node for node in c.nodes if node not in held and stage.take([node]))
            return set(held) >= set(c.nodes)

        until(take_all, 60, 0.05)
        try:
            with FILES:
                self.note("recovering", old=old)
                stage.kill(*c.authority)
                for node in c.authority if old else ():
                    c.put_back(node)
                stage.start(*c.authority[1:])
                stage.saved.difference_update(c.authority)
                return until(self.try_recovery, 40, 3) and self.insist("/v1/holds/confirm")
        finally:
            stage.release(held)

    def try_recovery(self):
        c = self.cluster
        token, node = {"CENOTAPH_TOKEN": c.tokens["operator"]}, c.authority[0]
        done = c.cli("recover", node, "--yes", "--erase-doubtful", starts=node, env=token)
        self.note("recovered", code=done.returncode, said=said(done))
        return done.returncode == 0

    def rollback(self, _):
        return self.recover(_, old=True)

    def upgrade(self):
        """Restarts each node on the new release. One goes back once. Then the level is raised."""
        c, stage = self.cluster, self.stage
        order = self.random.sample(list(c.nodes), len(c.nodes))
        steps = [(node, COMMAND) for node in order]
        steps[len(steps) // 2 : len(steps) // 2] = [(order[0], c.command), (order[0], COMMAND)]

        def restart(node, release):
            group = c.group_of(node)
            until(lambda: stage.take([node]), 120, 0.02)
            self.note("fault", kind="upgrade", nodes=[node], span=0)
            stage.kill(node, number=signal.SIGTERM)
            c.release[node] = release
            stage.start(node)
            stage.await_serving([node], 40)
            until(lambda: group not in stage.replicated or c.in_sync(group), 20, 0.5)
            self.note("over", nodes=[node])
            stage.release([node])

        def roll(group):
            for node, release in steps:
                if c.group_of(node) == group:
                    restart(node, release)

        together(roll, set(map(c.group_of, order)))
        c.command = COMMAND
        done = c.cli("upgrade", "--yes", "--wait")
        self.note("upgraded", code=done.returncode, said=said(done))

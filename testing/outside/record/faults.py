"""Draws faults, one after another. Each method that WEIGHTS names causes one, and undoes it."""

import os
import random
import re
import signal
import threading
import time

from rig import DISK_PARTS, until

# These need no restart, which is slow, so one lane keeps to them.
QUICK = {"pause": 4, "cut": 7, "hang": 3, "hangmost": 1.2, "slow": 2, "upkeep": 1, "search": 2}
OF_A_DISK = {"wipe": 2, "old": 3, "olddata": 2, "restore": 1.5, "writeoff": 0.5, "damage": 2}
CRASHES = {"kill": 5, "term": 2, "killstart": 2, "group": 2, "authority": 0.8, "all": 0.4}
POWER_CUTS = {"power": 6, "powergroup": 5, "powerall": 1, "killpower": 3}
WEIGHTS = QUICK | OF_A_DISK | CRASHES | POWER_CUTS | {"full": 4, "fullgroup": 1.5}


class Lane:
    def __init__(self, stage, number):
        self.stage, self.cluster, self.options = stage, stage.cluster, stage.options
        self.number, self.note = number, stage.note
        self.random = random.Random(self.options.seed * 100 + number)
        kinds = QUICK if number == 0 and self.options.lanes > 1 else WEIGHTS
        self.kinds = {k: weight for k, weight in kinds.items() if k in self.options.faults}

    def run(self, end):
        while time.monotonic() < end:
            time.sleep(self.random.choice([0.2, 1, 2, 4]) * self.options.rest)
            if self.kinds:
                self.strike(self.random.choices(list(self.kinds), list(self.kinds.values()))[0])
            self.stage.restart_the_dead()

    def choose(self):
        """Prefers primaries and the authority's leader."""
        c, r = self.cluster, self.random
        if r.random() < self.options.bias:
            leaders = [
                node
                for node in c.authority
                if (c.call(node, "GET", "/v1/cluster", timeout=0.5)[1] or {}).get("leader")
            ]
            return r.choice(leaders if leaders and r.random() < 0.6 else c.authority)
        primaries = [s["primary"] for s in c.shards() if s["primary"] and len(s["copies"]) > 1]
        if primaries and r.random() < 0.5:
            return r.choice([node for node in primaries if node in c.nodes] or c.authority)
        return r.choice([node for node in c.nodes if node not in c.authority])

    def victims(self, kind, node):
        c, r = self.cluster, self.random
        mates = c.nodes_of(c.group_of(node))
        if kind == "powergroup" and self.options.lie:
            return mates
        if kind in ("group", "powergroup", "fullgroup", "killpower"):
            return r.sample(mates, min(r.choice([2, 3, len(mates)]), len(mates)))
        if kind == "hangmost":
            return r.sample(c.authority, len(c.authority) // 2 + 1)
        everyone = list(c.nodes)
        wide = {"slow": mates, "authority": c.authority, "all": everyone, "powerall": everyone}
        return wide.get(kind, [node])

    def strike(self, kind):
        stage, node = self.stage, self.choose()
        group, hit = self.cluster.group_of(node), self.victims(kind, node)
        if kind in ("writeoff", "damage") and group not in stage.replicated:
            return
        if kind in ("search", "restore") and group == "authority":
            return
        disk_of = group if kind in OF_A_DISK else None
        patience = 6 if kind in ("all", "authority", "powerall") else 0.05
        if not until(lambda: stage.take(hit, disk_of), patience, 0.1):
            return
        span = self.random.choice([0.1, 0.5, 1, 1, 2, 3, 5, 12])
        self.note("fault", kind=kind, nodes=hit, span=span)
        try:
            getattr(self, kind)(hit, span)
            if self.random.random() < 0.7 or len(hit) > 2:
                stage.await_serving(hit, 25)
        finally:
            self.note("over", nodes=hit)
            stage.release(hit)
        if disk_of:
            threading.Thread(target=self.await_caught_up, args=(node, group), daemon=True).start()

    def await_caught_up(self, node, group):
        c = self.cluster

        def caught_up():
            alerts = c.ask("GET", "/v1/alerts").get("items")
            faults = [(a["fault"] or {}).get("kind") for a in alerts or () if a["node"] == node]
            return (
                alerts is not None
                and "damaged_rows" not in faults
                and (node not in c.nodes or c.ready(node))
                and (group not in self.stage.replicated or c.in_sync(group))
            )

        if until(caught_up, 300, 1):
            time.sleep(4)
            self.stage.short_of_a_disk.discard(group)

    def kill(self, hit, span, number=signal.SIGKILL):
        self.stage.kill(*hit, number=number)
        time.sleep(min(span, 3))
        self.stage.start(*hit)

    group = authority = all = kill

    def term(self, hit, span):
        self.kill(hit, span, signal.SIGTERM)

    def killstart(self, hit, span):
        self.kill(hit, span)
        time.sleep(self.random.random() * 3)
        self.kill(hit, 0)

    def pause(self, hit, span):
        self.cluster.send(*hit, signal.SIGSTOP)
        self.note("paused", nodes=hit)
        time.sleep(span)
        self.note("resuming", nodes=hit)
        self.cluster.send(*hit, signal.SIGCONT)

    def cut(self, hit, span):
        c, r, (node,) = self.cluster, self.random, hit
        rest = [other for other in c.nodes if other != node]
        peers = [other for other in c.nodes_of(c.group_of(node)) if other != node]
        members = [other for other in c.authority if other != node]
        others = r.choice(
            [rest, rest, peers, peers[:1], peers[-1:], members, ["client"], [*rest, "client"]]
        )
        way = r.choice(["both", "both", "out", "in"])
        how = r.choice(["packets", "packets", "dials"])
        action = r.choice(["drop", "drop", "reject with tcp reset"])
        self.note("cut", nodes=hit, others=others, way=way, how=how, action=action)
        pairs = [(node, other) for other in others if way != "in"]
        pairs += [(other, node) for other in others if way != "out"]
        c.cut(self.number, pairs, how, action)
        time.sleep(span + 0.5)
        c.heal(self.number)
        self.note("healed", nodes=hit)

    def hang(self, hit, span):
        self.cluster.syncs(hit, "hang", True)
        time.sleep(span + 0.5)
        self.cluster.syncs(hit, "hang", False)

    hangmost = hang

    def slow(self, hit, span):
        """It lasts beyond its turn, so that other faults meet it."""
        self.cluster.syncs(hit, "slow", True)
        threading.Timer(span + 8, self.cluster.syncs, (hit, "slow", self.options.slow)).start()

    def power(self, hit, span):
        c, r = self.cluster, self.random
        # Syncs that hang first leave more unsynced, and expose an answer that waited for none.
        before = "lie" if self.options.lie else "hang"
        c.syncs(hit, before, self.options.lie or r.random() < 0.6)
        time.sleep(2 if self.options.lie else r.choice([0.03, 0.1, 0.4]))
        torn = r.random() < 0.65
        c.cut_power(hit, r if torn else None)
        self.note("paused", nodes=hit)
        self.note("powerless", nodes=hit, torn=torn)
        c.syncs(hit, before, False)
        time.sleep(min(span, 3))
        c.power_on(hit)
        self.stage.start(*hit)

    powergroup = powerall = power

    def killpower(self, hit, span):
        """A restarted node reads what its killed process wrote and never synced."""
        self.cluster.syncs(hit, "hang", True)
        time.sleep(0.1)
        self.stage.kill(*hit)
        self.cluster.syncs(hit, "hang", False)
        self.stage.start(*hit)
        self.stage.await_serving(hit, 20, 0.05)
        time.sleep(self.random.choice([0, 0.3, 1.5]))
        self.power(hit, span)

    def full(self, hit, span):
        disks = [self.cluster.disks[node] for node in hit]
        leave = self.random.choice([0, 0, 1, 20, 100]) << 20
        self.note("filling", nodes=hit, leave=leave)
        for _ in range(int(2 * span) + 6):
            for disk in disks:
                disk.fill(leave)
            time.sleep(0.5)
        for disk in disks:
            disk.make_room()
        time.sleep(2)
        # A failed write stops the process, as the manual says.
        if stopped := [node for node in hit if not self.cluster.pid(node)]:
            self.note("dead", nodes=stopped, why="full")
            self.stage.start(*stopped)

    fullgroup = full

    def upkeep(self, hit, span):
        c, r, (node,) = self.cluster, self.random, hit
        if node in c.authority:
            step = r.choice(["backup", "public-key/rotate"])
        else:
            step = r.choice(["backup", "backup", "scrub", "purge", "pause"])
        if step == "pause":
            c.ask("POST", f"/v1/stores/{c.group_of(node)}/pause")
            time.sleep(span)
            c.ask("POST", f"/v1/stores/{c.group_of(node)}/resume")
        else:
            self.order(r.choice(c.authority) if step == "purge" else node, step)

    def order(self, node, step):
        code, reply = self.cluster.call(node, "POST", "/v1/" + step, timeout=30)
        self.note(step, nodes=[node], code=code, why=str(reply)[:200] if code >= 300 else None)

    def search(self, hit, span):
        """Looks in a serving node's files for values that certificates have just called purged."""
        c, (node,) = self.cluster, hit
        if not c.ready(node):
            return
        listed = c.ask("GET", "/v1/erasures?state=complete&limit=250").get("items", [])
        listed = [erasure for erasure in listed if erasure["subject"][0] in "obh"]
        purged, end = [], time.monotonic() + 3
        for erasure in self.random.sample(listed, len(listed)):
            stores = c.ask("GET", f"/v1/erasures/{erasure['id']}/certificate").get("stores")
            if not stores or time.monotonic() > end:
                break
            for copy in stores[c.group_of(node)]["copies"]:
                if copy["node"] == node and copy["purged_at"] and copy["status"] == "confirmed":
                    purged.append(erasure["subject"])
        found = self.stage.values_on(node)
        left = [(s, f) for s in purged for f in found.get(s, ()) if not f.startswith("backups")]
        self.note("searched", nodes=hit, purged=len(purged), left=left)

    def damage(self, hit, span):
        """Spoils background rows in a block that the log shares. A backup then finds that."""
        r, (node,) = self.random, hit
        try:
            files = self.cluster.folder(node).glob("data/**/*")
            shared = [f for f in files if f.parent.name in ("borrowed", "packs")]
            path = r.choice([file for file in shared if file.stat().st_nlink > 1])
            with open(path, "r+b") as file:
                values = re.finditer(rb"(?:[a-p]{3} ){20,}", file.read())
                at = r.choice([value.start() for value in values]) // 512 * 512
                os.pwrite(file.fileno(), r.randbytes(512), at)
                os.fsync(file.fileno())
        except (IndexError, FileNotFoundError):
            return  # A purge has just given them back.
        self.note("damaged", nodes=hit, file=str(path), at=at)
        time.sleep(r.choice([0, 2]))
        self.order(node, "backup")
        time.sleep(2)

    def writeoff(self, hit, span):
        self.stage.kill(*hit)
        self.note("writing_off", nodes=hit)
        reply = self.cluster.ask("POST", f"/v1/nodes/{hit[0]}/write-off", {"reason": "gone"}, 10)
        self.note("written_off", nodes=hit, reply=str(reply)[:100])
        time.sleep(span)
        self.stage.start(*hit)

    def restore(self, hit, span):
        self.order(*hit, "backup")
        time.sleep(span)
        self.stage.kill(*hit)
        done = self.cluster.cli("restore", *hit, host_of=hit[0])
        self.note("restored", nodes=hit, code=done.returncode, why=done.stderr[-200:])
        self.stage.start(*hit)

    def is_only_copy(self, node):
        store = self.cluster.stores.get(self.cluster.group_of(node))
        return store and not store["primary"] and store["name"] not in self.stage.replicated

    def wipe(self, hit, span):
        only_data = self.is_only_copy(*hit) or self.random.random() < 0.25
        self.stage.kill(*hit)
        self.cluster.wipe(*hit, ("data",) if only_data else (*DISK_PARTS, "spool"))
        self.note("wiped", nodes=hit, parts=["data"] if only_data else None)
        self.stage.start(*hit)

    def old(self, hit, span, parts=DISK_PARTS):
        (node,) = hit
        if node not in self.stage.saved or self.random.random() < 0.25:
            self.cluster.save(node)
            self.stage.saved.add(node)
            self.note("saved", nodes=hit)
            time.sleep(span)
        parts = ("data",) if self.is_only_copy(node) else parts
        linked = self.random.random() < 0.6
        self.stage.kill(node)
        self.cluster.put_back(node, parts, linked)
        self.note("put_back", nodes=hit, parts=parts, linked=linked)
        self.stage.start(node)

    def olddata(self, hit, span):
        self.old(hit, span, ("data",))

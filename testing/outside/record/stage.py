"""What the threads that cause faults share: the cluster, their diary, and who has which node."""

import json
import os
import signal
import subprocess
import threading
import time

from rig import together, until


def now():
    """Microseconds, on the clock that the load's record uses too."""
    return time.monotonic_ns() // 1000


def said(done):
    return (done.stdout + done.stderr)[-400:]


class Stage:
    def __init__(self, options, cluster):
        self.options, self.cluster = options, cluster
        self.diary = open(cluster.out / "faults.jsonl", "w", buffering=1)
        self.lock = threading.Lock()
        self.replicated = set(options.three)
        # The nodes that a thread is at work on, and the groups that have a disk to make up for.
        self.busy, self.short_of_a_disk = set(), set()
        self.saved, self.leaving = set(), set()

    def note(self, what, **more):
        with self.lock:
            self.diary.write(json.dumps({"t": now(), "what": what, **more}) + "\n")

    def take(self, nodes, disk_of=None):
        """Only one disk of a group may be lost at a time, so that is taken too."""
        with self.lock:
            if self.busy & set(nodes) or disk_of in self.short_of_a_disk:
                return False
            self.busy.update(nodes)
            self.short_of_a_disk.update([disk_of] if disk_of else [])
            return True

    def release(self, nodes):
        with self.lock:
            self.busy.difference_update(nodes)

    def start(self, *nodes):
        together(self._start, nodes)

    def _start(self, node):
        self.note("starting", nodes=[node])
        done = self.cluster.start(node)
        if done.returncode and node not in self.leaving:
            self.note("start_failed", nodes=[node], why=done.stderr[-600:])

    def kill(self, *nodes, number=signal.SIGKILL):
        self.note("killing", nodes=nodes, signal=int(number))
        if not self.cluster.kill(nodes, number):
            self.note("slow_stop", nodes=nodes)
            self.cluster.kill(nodes)
        self.note("dead", nodes=nodes)

    def restart_the_dead(self):
        for node in set(self.cluster.nodes) - self.leaving:
            if self.take([node]):
                if not self.cluster.pid(node):
                    output = (self.cluster.out / "logs" / f"{node}.output.log").read_text()
                    self.note("DIED", nodes=[node], output=output[-1500:])
                    self.start(node)
                self.release([node])

    def await_serving(self, nodes, seconds, every=0.5):
        def serving():
            return all(node in self.leaving or self.cluster.ready(node) for node in nodes)

        return until(serving, seconds, every)

    def values_on(self, node):
        """For each subject that is erased at most once, the node's files that have its values."""
        hits = subprocess.run(
            ["grep", "-raoP", r"(?<= z)[obh]\d+(?= n\d)", "."],
            cwd=self.cluster.folder(node),
            env={**os.environ, "LC_ALL": "C"},
            capture_output=True,
            text=True,
        )
        found = {}
        for path, subject in {tuple(hit[2:].rsplit(":", 1)) for hit in hits.stdout.splitlines()}:
            found.setdefault(subject, []).append(path)
        return found

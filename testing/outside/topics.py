"""Operators' procedures in a sequence that a seed draws, on a Kafka topic of three brokers.

Each meets a backlog that has an erased subject's jobs. After each, the workers must be shown every
live job and no other, and the erasure must stay partial until its jobs have left the topic.
"""

import itertools
import json
import re
import subprocess
import sys
import time
from contextlib import closing
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions, NewTopic

from cluster import eventually, require, running
from customers import STORE
from procedures import Operator

ROOT = Path(__file__).resolve().parents[2]
sys.path.insert(0, str(ROOT / "sdk/python"))

import cenotaph  # noqa: E402
from cenotaph.kafka import KafkaGate, Outgoing  # noqa: E402

JOBS, GROUP, BROKERS = "jobs", "workers", 3
LIMIT_S = 4
CODECS = ["none", "gzip", "snappy", "lz4", "zstd"]


class Brokers:
    def __init__(self, folder, port):
        self.folder, self.processes = folder, {}
        jars = ["-f", ROOT / "examples/kafka/brokers.xml", f"-DoutputDirectory={folder}/jars"]
        subprocess.run(["mvn", "-B", "-q", "dependency:copy-dependencies", *jars], check=True)
        addresses = [f"127.0.0.1:{port + n}" for n in range(2 * BROKERS)]
        self.client = {"bootstrap.servers": ",".join(addresses[:BROKERS])}
        voters = ",".join(f"{n}@{addresses[BROKERS + n]}" for n in range(BROKERS))
        for n in range(BROKERS):
            settings = {
                "process.roles": "broker,controller",
                "node.id": n,
                "log.dirs": folder / f"broker-{n}",
                "listeners": f"PLAINTEXT://{addresses[n]},CONTROLLER://{addresses[BROKERS + n]}",
                "controller.listener.names": "CONTROLLER",
                "controller.quorum.voters": voters,
                "auto.create.topics.enable": "false",
                "min.insync.replicas": 2,
                "offsets.topic.num.partitions": 1,
                "transaction.state.log.num.partitions": 1,
                "log.cleaner.dedupe.buffer.size": 2_000_000,
                "log.index.size.max.bytes": 1_000_000,
            }
            self._settings(n).write_text("".join(f"{k}={v}\n" for k, v in settings.items()))

    def _settings(self, n):
        return self.folder / f"{n}.properties"

    def _java(self, n, *words):
        java = "java -Xmx512m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -cp".split()
        with open(self.folder / f"broker-{n}.log", "a") as log:
            words = [*java, f"{self.folder}/jars/*", *words, self._settings(n)]
            return subprocess.Popen(words, stdout=log, stderr=log)

    def format(self):
        words = "kafka.tools.StorageTool format -t MkU3OEVBNTcwNTJENDM2Qg -c".split()
        for process in [self._java(n, *words) for n in range(BROKERS)]:
            require(process.wait() == 0, "A broker's disk could not be formatted")

    def start(self):
        self.processes = [self._java(n, "kafka.Kafka") for n in range(BROKERS)]

    def kill(self):
        for process in self.processes:
            process.kill()
            process.wait()


def until_kafka_answers(what, call):
    said = set()

    def once():
        try:
            return [call()]
        except KafkaException as error:
            if str(error) not in said:
                said.add(str(error))
                print(f"    Waiting until {what}: {error}")
            return None

    return eventually(what, once)[0]


class Jobs:
    def __init__(self, cluster, brokers, random):
        self.cluster, self.brokers, self.random = cluster, brokers, random
        self.client = {**brokers.client, "log_level": 0}
        self.admin = AdminClient(self.client)
        self.generations = {f"cus-{n}": 1 for n in range(100)}
        self.ids, self.codecs, self.backlog = itertools.count(), itertools.cycle(CODECS), set()

    def create(self):
        self.partitions = 2
        limit = {"message.timestamp.before.max.ms": LIMIT_S * 1000}
        topic = NewTopic(JOBS, self.partitions, BROKERS, config=limit)
        until_kafka_answers(
            "the topic is made", lambda: self.admin.create_topics([topic])[JOBS].result()
        )
        self.await_brokers()

    def await_brokers(self):
        """Each broker learns of a change by itself. A new client asks the one that it is given."""

        def knows(address):
            admin = AdminClient({**self.client, "bootstrap.servers": address})
            topics = until_kafka_answers("a broker serves", lambda: admin.list_topics(timeout=5))
            return JOBS in topics.topics and len(topics.topics[JOBS].partitions) == self.partitions

        addresses = self.client["bootstrap.servers"].split(",")
        eventually("every broker knows the topic", lambda: all(map(knows, addresses)))

    def join(self):
        file = self.brokers.folder / "jobs.json"
        topics = {JOBS: {"trim_after": [GROUP]}}
        file.write_text(json.dumps({"client": self.brokers.client, "topics": topics}))
        kind = "--kind kafka --level fenced".split()
        self.cluster.do("store", "add", JOBS, *kind, "--settings-file", file)
        self.gate = KafkaGate(cenotaph.Cluster(self.cluster.folder / "cluster.json").gate(JOBS))

    def live(self):
        return [subject for subject, generation in self.generations.items() if generation % 2]

    def is_live(self, job):
        subject, generation, _ = job.split()
        return int(generation) == self.generations[subject]

    def write(self):
        """Every subject has a job under its first generation, and each live one under its own."""
        owners = {(subject, 1) for subject in self.generations}
        owners |= {(subject, self.generations[subject]) for subject in self.live()}
        jobs = [Outgoing(s, g, JOBS, f"{s} {g} {next(self.ids)}", key=s) for s, g in sorted(owners)]
        producer = Producer({**self.client, "compression.type": next(self.codecs)})
        for job, outcome in zip(jobs, self.gate.send(producer, jobs), strict=True):
            sent = not isinstance(outcome, cenotaph.Refused)
            require(sent == self.is_live(job.value), f"The job {job.value} met {outcome}")
            if sent:
                self.backlog.add(job.value)

    def erase(self, subject=None):
        subject = subject or self.random.choice(self.live())
        body = {"subject": subject, "expected_generation": self.generations[subject]}
        self.last_erasure = self.cluster.ask("POST", "/v1/erasures", body)["id"]
        self.generations[subject] += 1
        return subject

    def _commits(self, consumer, places):
        """A coordinator that has just been elected can miss that its log is replicated.

        It then tells no consumer its commits until any group commits again
        (journal/bugs/ci-races-kafka.md). All groups here have one coordinator.
        """
        with closing(Consumer({**self.client, "group.id": "wakers"})) as waker:
            waker.commit(offsets=[TopicPartition(JOBS, 0, 0)], asynchronous=False)
        return consumer.committed(places, 5)

    def _read(self, group, poll):
        """What `poll` gives between the group's place and the topic's present end."""
        own = {"group.id": group, "auto.offset.reset": "earliest", "fetch.wait.max.ms": 50}
        consumer = Consumer({**self.client, **own, "enable.auto.offset.store": False})
        places = [TopicPartition(JOBS, n) for n in range(self.partitions)]
        commits = until_kafka_answers(
            "the commits are read", lambda: self._commits(consumer, places)
        )
        consumer.assign(places)
        values = []

        def has_read(commit):
            first, end = until_kafka_answers(
                "the offsets are read", lambda: consumer.get_watermark_offsets(commit, 5)
            )
            values.extend(poll(consumer))
            return max(first, commit.offset, consumer.position([commit])[0].offset) >= end

        eventually("the topic is read", lambda: all(map(has_read, commits)))
        consumer.close()
        return {value.decode() for value in values}

    def raw(self):
        def poll(consumer):
            return [one.value() for one in consumer.consume(1000, 0.1) if not one.error()]

        return self._read("peekers", poll)

    def work(self):
        def poll(consumer):
            polled = self.gate.poll(consumer, timeout_s=0.1)
            if polled.next_offsets:
                until_kafka_answers(
                    "the workers commit",
                    lambda: consumer.commit(offsets=polled.next_offsets, asynchronous=False),
                )
            return [job.message.value() for job in polled]

        shown, live = self._read(GROUP, poll), set(filter(self.is_live, self.backlog))
        require(shown == live, f"Workers missed {live - shown}, and were shown {shown - live}")
        self.backlog = set()

    def partial(self):
        return {
            e["subject"] for e in self.cluster.listed("/v1/erasures") if e["state"] != "complete"
        }

    def require_true_states(self):
        """Nothing is trimmed between the two looks, since the workers rest."""
        partial = self.partial()
        dead = {job.split()[0] for job in self.raw() & self.backlog if not self.is_live(job)}
        require(dead <= partial, f"The erasures of {dead - partial} are complete, but have jobs")

    def settle(self):
        self.require_true_states()
        self.work()
        eventually("every erasure is complete", lambda: not self.partial())
        require(all(map(self.is_live, self.raw())), "The topic has an erased subject's job")


class JobsOperator(Operator):
    def __init__(self, cluster, jobs, random):
        super().__init__(cluster, None, random, 1)
        self.jobs = jobs

    def choices(self):
        steps = [self.kill_hubs, self.crash_everything, self.crash_brokers, self.make_topic_again]
        steps += [self.restore_authority, self.recover_authority]
        return [*steps, self.widen, self.reopen, self.hold]

    def kill_hubs(self):
        for hub in self.cluster.nodes_of("(hub)"):
            with self.stopped(hub, cleanly=False):
                self.jobs.write()

    def crash_brokers(self):
        self.jobs.brokers.kill()
        subject = self.jobs.erase()
        time.sleep(2 * LIMIT_S)
        require(subject in self.jobs.partial(), "An erasure completed while Kafka was down")
        self.jobs.brokers.start()

    def make_topic_again(self):
        self.jobs.admin.delete_topics([JOBS])[JOBS].result()
        self.jobs.backlog.clear()
        self.jobs.create()

    def widen(self):
        self.jobs.partitions += 1
        self.jobs.admin.create_partitions([NewPartitions(JOBS, self.jobs.partitions)])[
            JOBS
        ].result()
        self.jobs.await_brokers()

    def reopen(self):
        subject = self.jobs.erase()
        self.jobs.settle()
        tombstone = self.jobs.generations[subject]
        eventually(
            f"{subject} is reopened",
            lambda: self.cluster.attempt("reopen", subject, "--expected-generation", tombstone),
        )
        self.jobs.generations[subject] += 1

    def hold(self):
        subject = self.random.choice([s for s in self.jobs.live() if self.jobs.generations[s] == 1])
        hold = self.cluster.ask("POST", "/v1/holds", {"subject": subject, "reason": "A case"})
        require(not self.cluster.attempt("erase", subject, "--yes"), "A held subject was erased")
        self.jobs.work()
        self.jobs.write()
        self.cluster.do("hold", "lift", hold["id"], "--yes")
        eventually(
            "the held erasure starts",
            lambda: self.cluster.ask("GET", f"/v1/subjects/{subject}")["erased"],
        )
        self.jobs.generations[subject] += 1


def require_installed_codecs(cluster):
    """A hub that unpacked them could not read a compressed topic from a noexec volume."""
    pid_files = [Path(cluster.nodes[hub]["pid_file"]) for hub in cluster.nodes_of("(hub)")]
    maps = "".join(Path(f"/proc/{int(file.read_text())}/maps").read_text() for file in pid_files)
    for codec in "snappyjava", "zstd-jni":
        installed = re.search(f"/connectors/kafka/native/.*/lib{codec}", maps)
        require(installed, f"No hub has loaded {codec} from where it is installed")


def check(random, folder, port):
    brokers = Brokers(folder, port)
    brokers.format()
    brokers.start()
    try:
        topology = {"hubs": 2, "stores": [{"name": STORE, "kind": "key-value"}]}
        with running(folder, port + 2 * BROKERS, topology) as cluster:
            jobs = Jobs(cluster, brokers, random)
            jobs.create()
            jobs.join()
            for _ in CODECS:
                jobs.write()
            jobs.erase()
            jobs.settle()
            require_installed_codecs(cluster)
            operator = JobsOperator(cluster, jobs, random)
            for step in random.sample(operator.choices(), len(operator.choices())):
                print(" ", step.__name__)
                jobs.write()
                jobs.erase()
                step()
                operator.settle()
                jobs.write()
                jobs.settle()
            eventually("every alert ends", lambda: not cluster.listed("/v1/alerts"))
    finally:
        brokers.kill()

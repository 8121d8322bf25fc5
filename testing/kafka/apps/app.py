"""app.py CLUSTER_FILE BROKERS TOPIC VERB

VERB is send|stall|transact|abort|mute SUBJECT..., or work|stumble|skip LAST_VALUE, or follow|older.
"""

import sys

from confluent_kafka import Consumer, Producer, TopicPartition

import cenotaph.kafka
from cenotaph import Cluster, Refused
from cenotaph.kafka import KafkaGate, Outgoing, SendFailed, UnlabelledRecord

file, brokers, topic, verb, *words = sys.argv[1:]
gate = KafkaGate(Cluster(file).gate(topic))
client = {"bootstrap.servers": brokers, "log_level": 0}


class Stalling(Producer):
    """Waits for a line between the gate's first verdict and the send."""

    stalls = verb in ("stall", "transact")

    def produce(self, *arguments, **options):
        if Stalling.stalls:
            Stalling.stalls = False
            print("judged", flush=True)
            input()
        super().produce(*arguments, **options)


class Patient(Consumer):
    """Its first poll lasts from before it has a partition until that partition's end."""

    waits = True

    def consume(self, *arguments):
        polled = super().consume(*arguments)
        while Patient.waits and not any(message.error() for message in polled):
            polled += super().consume(*arguments)
        Patient.waits = False
        return polled


class Stumbling(Consumer):
    """It drops every other batch that has records, as the client does when a callback raises."""

    drops = True

    def consume(self, *arguments):
        polled = super().consume(*arguments)
        if polled:
            Stumbling.drops = not Stumbling.drops
            if not Stumbling.drops:
                raise InterruptedError()
        return polled


def take_singly(kind):
    """With the verb skip, it seeks past the record after its first."""
    own = {"group.id": "workers", "auto.offset.reset": "earliest"}
    consumer = kind({**client, **own, "enable.auto.offset.store": False})
    consumer.subscribe([topic])
    shown = []
    while words[0] not in shown:
        try:
            polled = gate.poll(consumer, 1, 0.2)
        except InterruptedError:
            continue
        shown += [job.subject for job in polled]
        consumer.store_offsets(offsets=polled.next_offsets)
        if verb == "skip" and polled.records and len(shown) == 1:
            consumer.seek(TopicPartition(topic, 0, polled.records[0].message.offset() + 2))
    consumer.close()
    print(*shown)


def work():
    client.update({"group.id": "workers", "auto.offset.reset": "earliest"})
    try:
        gate.poll(careless := Consumer(client))
        sys.exit("A consumer that stores offsets by itself was let through")
    except ValueError:
        careless.close()
    consumer = Consumer({**client, "enable.auto.offset.store": False})
    consumer.subscribe([topic])
    subject_of = {}
    values = []
    while words[0] not in values:
        try:
            polled = gate.poll(consumer, timeout_s=0.2, **subject_of)
        except UnlabelledRecord as error:
            print("unlabelled", error.offset)
            subject_of = {"subject_of": lambda message: message.key().decode()}
            continue
        for job in polled:
            values.append(job.message.value().decode())
            print(job.subject, job.generation)
        consumer.store_offsets(offsets=polled.next_offsets)
    consumer.close()


def follow():
    """Works until it is killed, and so has a group of its own."""
    client.update({"group.id": topic, "auto.offset.reset": "earliest"})
    consumer = Patient({**client, "enable.auto.offset.store": False, "enable.partition.eof": True})
    consumer.subscribe([topic])
    while True:
        polled = gate.poll(consumer, timeout_s=0.2)
        for job in polled:
            print(job.subject, job.generation, flush=True)
        if polled.next_offsets:
            consumer.commit(offsets=polled.next_offsets, asynchronous=False)


def send(producer):
    jobs = [Outgoing(subject, 1, topic, subject, key=subject) for subject in words]
    for outcome in gate.send(producer, jobs):
        print(outcome.reason if isinstance(outcome, Refused) else "sent")


def send_afresh(producer):
    producer.abort_transaction()
    producer.begin_transaction()
    send(producer)


def transact():
    producer = Stalling({**client, "transactional.id": topic})
    producer.init_transactions()
    producer.begin_transaction()
    try:
        send(producer)
    except SendFailed:
        print("failed")
        try:
            send_afresh(producer)
        except SendFailed:
            # With or without the gate, librdkafka finds the gap in its sequence numbers only now.
            send_afresh(producer)
    producer.abort_transaction() if verb == "abort" else producer.commit_transaction()


if verb == "work":
    work()
elif verb in ("stumble", "skip"):
    take_singly(Stumbling if verb == "stumble" else Consumer)
elif verb == "older":
    cenotaph.kafka.libversion = lambda: ("2.11.1", 0x020B01FF)
    try:
        gate.poll(Consumer({**client, "group.id": "older", "enable.auto.offset.store": False}))
    except ValueError as error:
        print(error)
elif verb == "mute":
    try:
        send(Producer({**client, "delivery.report.only.error": True}))
    except SendFailed as error:
        print(error)
elif verb == "follow":
    follow()
elif verb in ("transact", "abort"):
    transact()
else:
    send(Stalling({**client, "enable.idempotence": True}))

"""app.py CLUSTER_FILE BROKERS TOPIC send|stall SUBJECT... | work LAST_VALUE"""

import sys

from confluent_kafka import Consumer, Producer

from cenotaph import Cluster, Refused
from cenotaph.kafka import KafkaGate, Outgoing, UnlabelledRecord

file, brokers, topic, verb, *words = sys.argv[1:]
gate = KafkaGate(Cluster(file).gate(topic))
client = {"bootstrap.servers": brokers, "log_level": 0}


class Stalling(Producer):
    """Waits for a line between the gate's first verdict and the send."""

    stalls = verb == "stall"

    def produce(self, *arguments, **options):
        if Stalling.stalls:
            Stalling.stalls = False
            print("judged", flush=True)
            input()
        super().produce(*arguments, **options)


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


if verb == "work":
    work()
else:
    jobs = [Outgoing(subject, 1, topic, subject, key=subject) for subject in words]
    for outcome in gate.send(Stalling({**client, "enable.idempotence": True}), jobs):
        print(outcome.reason if isinstance(outcome, Refused) else "sent")

"""rate.py CLUSTER_FILE BROKERS RECORDS    prints one thread's rates for KafkaLibrariesBenchmark"""

import sys
import time

from confluent_kafka import Producer

from cenotaph import Cluster
from cenotaph.kafka import KafkaGate, Outgoing

file, brokers, records = sys.argv[1], sys.argv[2], int(sys.argv[3])
gate = KafkaGate(Cluster(file).gate("gated"))
producer = Producer({"bootstrap.servers": brokers, "enable.idempotence": True})
VALUE = b"x" * 100


def plain(subjects):
    """As a gated send does, it waits for the brokers and learns what became of each record."""
    sent = []
    for subject in subjects:
        producer.produce("plain", VALUE, subject, on_delivery=lambda error, _: sent.append(error))
    producer.flush()
    return sent.count(None)


def gated(subjects):
    return len(gate.send(producer, [Outgoing(one, 1, "gated", VALUE, one) for one in subjects]))


for turn in range(4):
    for size in 500, 5000:
        for send in plain, gated:
            batches = [[f"cus-{n + i}" for i in range(size)] for n in range(0, records, size)]
            began = time.monotonic()
            assert sum(map(send, batches)) == records
            rate = records / (time.monotonic() - began)
            print(f"FIGURE python, round {turn}, {send.__name__} {size}: {rate:.0f} a second")

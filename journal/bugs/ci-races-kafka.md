# Races in the Kafka stages

Those that were fixed were found by reading, or in the logs of runs that passed. The counts are at the end.

## In the product

- **`store add` gave Kafka one try of two seconds.** A probe's producer may not retry, so a leader that was cold, held up or just appointed refused the join. The check now begins again for five seconds while Kafka is silent or calls its refusal passing. With a broker frozen for five seconds, 3 of 6 checks failed before and 0 of 6 after. That trial depends on timing, so it is no test.
- **A probe's trouble outlasted its cause.** The first report after an outage still had the fault of the probes that had failed meanwhile, as a hub's log showed. A fault beside a found record takes every confirmation back, which `restoredDisksMakeTheErasureLapse…` forbids. The trouble now holds only for the leaders that it was seen with (`ProberTest.troubleWithOneLeaderIsNotHeldAgainstTheNext`).
- **A silence of four seconds made the hub forget a commit that it had seen past the end**, and then trim by it. See [kafka-5](kafka-5-trimmed-by-a-commit-with-no-epoch.md).

## In the tests

| What a test assumed | What it does now |
|---|---|
| Every broker knows of a topic, setting, partition or leader once the controller has answered. | `Brokers.awaitReady` adds a setting to the controller's log and asks each broker for it. `topics.py` asks each broker for the topic. |
| A broker is up when it is listed, or when the last test has started it. A dead one is listed for nine seconds, and a topic that is made meanwhile gets another leader and fewer replicas in sync. | Every test begins with `awaitReady`. |
| A hub knows of a pause when `store pause` returns. | It asks each hub for a verdict, whose barrier brings the order. |
| A transaction's marker is in the log when its commit returns. | It waits until a reader of committed records sees the job. |
| A record with no gate lands within the topic's five seconds, even while a new controller is elected. | Such a record has a later timestamp. |
| The hub has seen a commit past the end by the time that an erasure completes. | It waits until the erasure says so. |

The Python library's tests now run under a second leader, where the hub trims only by commits that name their epoch.

## What is left

**`topics.py` failed once, apparently through a fault of Kafka 4.4 itself, and can fail so again.** After `crash_brokers`, a new confluent-kafka consumer could not read its group's commits for 180 s. No part of Cenotaph is in that call, and a send had just succeeded.
The controllers' log shows that broker 1 led the offsets' partition with all three replicas in sync from about two seconds before the first try. It had been elected alone, as the last known leader, a second earlier.
Three brokers alone, with no Cenotaph, did the same in 1 of 38 rounds of killing and starting them all. That client timed out for 25 s, and a fresh one then got `NOT_COORDINATOR`, so the group's coordinator had probably failed to load.
`restoredDisksMakeTheErasureLapse…` also kills all brokers and then commits. The brokers keep no log in `topics.py`, which now prints Kafka's error. The next step is to repeat those rounds with the brokers' logs on, and to see whether a new leader for the offsets' partition ends it.

A gated transaction, and the order of a send of over 10,000 records, still need the producer not to stall for the topic's five seconds. The TypeScript tests need their partition to keep its first leader, which it loses only if that broker is silent for nine seconds.

## Counts

All runs were under a small program that holds random threads still, on eight shared cores of a machine whose load was 130 to 360.

| | Runs before | Runs after | Failures after |
|---|--:|--:|--:|
| `KafkaFaultsTest` | 1 | 3 | 0 |
| `KafkaOperationsTest` | 1 | 4 | 0 |
| `KafkaTest` | 0 | 2 | 0 |
| `KafkaLibrariesCheck` | 0 | 3 | 0 |
| `KafkaUpgradeCheck` | 0 | 3 | 0 |
| The example | 1 | 2 | 0 |
| `topics.py` | 1 | 3 | 1 |

No run before failed, so these counts show no gain.

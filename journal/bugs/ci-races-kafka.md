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

## In Kafka: a new coordinator can miss that its log is replicated

`topics.py` failed once after `crash_brokers`, when a new consumer could not read its group's commits for 180 s. Three brokers with no Cenotaph did the same, and a fresh client got `NOT_COORDINATOR`.
The first guess was that the coordinator had failed to load. With the brokers' logs on, it had loaded in 51 ms with no error, under a high watermark of 0.

The cause is in Kafka 4.4.0's source. `CoordinatorLoaderImpl` reads the high watermark as it replays the offsets' partition. `CoordinatorRuntime` listens for changes only afterwards, and is not told the present value. A rise between the two is lost, and a restarted leader's watermark rises just then, as its followers return.
The coordinator then takes its last records for unreplicated. A consumer's request for commits waits for them, and its timeout of five seconds is reported as `NOT_COORDINATOR`. The next write to that partition moves the watermark and ends it. Our workers are assigned their partitions and join no group, so nothing wrote. A search of Kafka's threads found no report of it.

| Brokers alone, all killed and started | Restarts | Stuck | Mended at once by another group's commit |
|---|--:|--:|--:|
| Unchanged | 52 | 4 | 4 |
| With a pause of four seconds after the replay | 6 | 5 | 5 |

`topics.py` and `KafkaStage.work` now commit for a group of their own before a consumer reads its commits. The kills, limits and assertions are unchanged, and the example restarts no broker.
The commit is made there, and not when the brokers are back, because any new leader of that partition can meet the race. A commit just before a broker stops would even make it likelier. A restart or an election was rejected as the cure, since each loads the coordinator again.

As a stand-in, the loader was changed to lose the rise every time. Without the commit, `topics.py` then failed in the same way, and so did `KafkaFaultsTest.aLeadersDeath…`, which kills only one broker. With it, both passed (one run of each).

The hub's own request does not wait, so a stuck coordinator gives it older commits or none. It then trims less, and an erasure stays partial until a group commits. By reading, and not reproduced: it could also go by a commit from before a reset of offsets, or forget one that it had seen past the end. Asking with `requireStable` would turn both into an error, and was not tried.

## What is left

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

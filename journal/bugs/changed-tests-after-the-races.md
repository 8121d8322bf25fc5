# The tests that changed when the races were removed

A model that had written none of it read `git diff eaff67e8 8aec5ac7`, but for the manual and the journal. For each changed test it asked which fault the old form caught and the new one passes.
The authors' reasons are in the files `ci-races-*.md` beside this one. No seed changed.

## Checks that were lost, and are back

| Test | What passed unseen | Now |
|---|---|---|
| `SlowTransferTest.theMemberNeeds…` | A transfer that always hung until its time-out. Each of the five turns was excused. | The last turn must meet the old assertion. A slow machine fails it only by spoiling five turns in a row, where one was enough. |
| `ReplicationTest.anyMemberCommits…` | Lost commands, crossed answers or refusals that need over 30 calls in flight. | `aBurstLosesNoConfirmedCommand…` sends the 300 at once. Only those whose own deadline ran out are sent again. |
| `ThreeCopies`, with `Tuning.onOneDisk` | A real node that never left a slow disk, since the simulation has its own `CopyHost`. | `SlowDiskSwitchTest` follows the switch from a real node's tuning to its copy. |
| `lake.py`, which kills only between commits | A catalog that dies between writing a metadata file and pointing to it. | `CatalogDeathTest` does that at each of a round's first three commits, though not with a real server. |

`TakeoverTimerTest` now also has what an agent says once one on a different server has deposed it. It does not cover the way of those words into the status.

## Looser, and left so

| Test | What it no longer shows | Why it stays |
|---|---|---|
| The two tests in `ReplicationTest` | That 300 commands at once are all committed in 5 s. | That is the disk's speed. |
| `LeaseTest`, `PutBackDiskTest.threeCopies…`, through `putOnPrimary` | That a shard never answers 421 for a moment, as in a blackout. The first other answer is still judged, so an accepted late write or a 503 under the lease fails. | A sound shard does so while its primary changes. |
| Tests on `ThreeCopies` and `ScriptedShard` | Real copies with a hand-over for a slow disk, or with a stopped follower back in the set. | They met those only by chance, and then failed. The simulation has slow disks. |
| `EnginesCheck` | Spark and PyIceberg writing during a round's deletion. They still race every commit. | With no time for snapshots, a sound deletion can fail a slow writer. |
| `lake.py`, the refused catalog | That the reused names are the reason. The same catalog used to be taken once a property was set, and now any failure of `store add` passes. | A cold hub can refuse for its time limit too. `OtherStatesTest.aCatalogThatReuses…` has the reason. |
| `OtherStatesTest.aMoveThatNoHubSaw…` | It replaces the expected failure of lake-12. The newer state still loses the files that it shared. | That case was [put outside the fault model](iceberg-3-failed-commit-or-restore.md#case-3-is-outside-the-fault-model), and not fixed. The manual says so. |
| Three other tests of `OtherStatesTest`, and one of `OwnersChangesTest` | That a failed commit which nobody disowns, or a cut history, clears without its owners. | The product now asks, on purpose. |
| `KafkaLibrariesCheck` | Python's library under a partition's first leader. | A second leader is the harder case. |

## As strict, or stricter

| Test | Why |
|---|---|
| Those with `lastingLeader` | Their faults are a torn log, a lost chunk and a failed hand-over, and none asserted an election. `CrashedLogTest` had the leader's log only by chance. |
| `ReplicationTest.laggingAndEmpty…` | It waits for the purge, but demands it of two members. |
| `RowsServiceTest.clientThatDoesNotRead…` | A node that never reads still blocks the first write. The assertion that one was sent had become empty, and is gone. |
| Java's `Shop`, and Python's `test_no_service_needs_a_hub…` | Their hubs answer 503 or are dead, so the second never ran out. No test has a hub that hangs in that call, and none had. |
| "A write in doubt holds back the rest of its call" | The node gives the same answer until the time-out, and the result must be the same. |
| `AttachLocksTest` | A read is replaced only if nobody has waited for it in 5 s, and the next begins in the same query. The case of the known bug is untouched. |
| `lake.py`, the held commits and the repeated append | The search still reads every snapshot. A file that is lost for good still fails the append or the comparison with the twin. |
| `ShardMapRecoveryTest`, and the waits for witnesses, segments, brokers and marks | They wait for the state that they had assumed. |
| `LiveFiles`, `FakeCluster`, `ConfirmedReadsTest`, `ReadsAndBlobsTest`, `LostCopyTest`, and the other tests of the libraries and of Kafka | Only the set-up or its order changed. |
| `MergedCallsTest`, `WebhookDeliveryTest`, `KafkaFaultsTest.norDoesOne…`, `StandbysTest` | Each demands more than it did. |

## The changes to the product

Reading found no loss and no wrong answer in them. `off_roll` is safe beside 0.5.0: an old agent ignores it, an old member never sets it, and below level 6 the rolls have every configured second agent.
These points come from reading alone.

- **A replica can still take its own slowness for a silent primary.** With 32 MB in flight it asks for no piece until its engine has room, and `Follower.waiting` counts that wait. After 2 s it serves, though nothing older than it has served before.
  Leaving the wait out could keep it closed while both its primary and the authority are away, so that needs a test of its own.
- **Kafka's stretch ends at the furthest commit, and a consumer can be further on.** Once retention has taken the stretch, the hub may trim records that such a KafkaJS consumer skipped, before their own retention ends.
- **`OtherStates.isDisowned` looks only at a state's newest snapshot.** If a restore undid a commit that added none, such as a tag, and the owners then expire that snapshot, the state counts as disowned. Its older snapshots may still have been whole.

## The changes after the runs under a stalling disk

A model that had written none of them read the tests in `git diff f9993911 9ce87ca8` that are listed here. [Their reasons](ci-races-stalls.md) are beside this file.

| Test | Verdict |
|---|---|
| `CleanStopTest` | The second staging is no retry of a failed hand-over. A node that does not ask, or asks after closing its ports, still leads by its log, and fails at once. The writer is checked in both stagings. One thing is looser: a stop that sometimes resigned without asking would be excused once. Today's stop has no such path. |
| `LostCopyTest` | As strict. A follower that answers gives an empty refusal, which fails. Only a changed epoch has the question asked again, and an exception ends the test. |
| `NodeOfCopiesTest` | As strict. It demands the same four answers, and now also that the refused writes left no row. A follower that answered 503 in the outage would fail the check of who refused. It can still fail if a takeover begins while the authority is down. |
| `TestRedis` | As strict. The tests kill only the process, the log is still written before each answer, and the product does not read `appendfsync`. |
| `test_merging.py` | Stricter, and its order is now set by events. The second test keeps the end of the wait covered. |
| `RestoredCatalogTest` | The test gives each turn, and a hook makes the failed commit. No assertion depends on the order of two timestamps or on a random name. |
| `LeaderTest` and `SecondAgentTest`, expected to fail | Both run in manual time on one thread, so they cannot pass by luck. The older tests in them kept their set-up and assertions. |
| `HaltTest`, expected to fail | Its compaction was synchronous, so it could not pass by luck. That case is [now fixed](block-1-a-damaged-table-ends-the-node.md), and the test demands the right behaviour. The reader wrote the expected failure that took its place, so nobody else has read that one. |

With random threads held still, and at a load above 100, the tests of `LeaderTest`, `SecondAgentTest` and `HaltTest`'s damaged tables passed 4 of 4 runs, `test_merging.py` 5 of 5, and `RestoredCatalogTest` its one run.

# Races in the system tests and the benches' checks

Nearly all of `testing/system-tests` was read, and then run on twelve crowded cores under a small program that holds random threads still. No fault of the product was found.

## What was fixed

| Test | The race | How it was found | Now |
|---|---|---|---|
| `PutBackDiskTest.aLostWrite…` | It copied the spool before the node had its first mark. Put back, that spool vouches for nothing, so the restarted authority rightly waited for an operator. | It failed in one of two runs, and the kept folder had two empty mark files. | A hold is confirmed before the copy, which takes a synced mark. It then passed 4 of 4. |
| `TokensTest`, `SplitStoreTest.everyKind…`, and those on `SharedCluster` | The first node to start is the only witness until it has handed over, which may be after all serve. If the test kills it then, no change is confirmed. | Reading | The leader logs each roll, and the test waits for one that names all its store nodes. |
| `LeaseTest`, `LostCopyTest`, `PutBackDiskTest.threeCopies…` | They wrote to a primary that they had assumed or looked up, in one case 40 s earlier. A silence of 750 ms or a slow disk replaces it. | Reading | `TestCluster.putOnPrimary` passes over the nodes that answer 421, and gives the first other answer. |
| `ShardMapRecoveryTest` | A node counts as down after 3 s, and the test took the takeover to have ended by then. | Reading | It waits until a member shows both. |

## Runs

| What | Disturbance | Runs | Failed |
|---|---|---|---|
| 83 classes, before the fixes | Threads held for up to 0.2 s | 1 each | 0 |
| Six classes with three copies, before the first fix | Up to 1.5 s | 1 each | 1, as above |
| The newest and the changed classes, and others | Up to 0.6 or 1 s | 42 runs of a class | 0 |
| Ten classes, most with three copies | Syncs that stall for up to 2.5 s | 1 each | 0 |
| Kept folders, and the upgrades without Kafka's | Up to 0.6 and 0.4 s | 1 each | 0 |
| `OverloadTest` | Up to 0.2 s in four | 5 | 0 |
| The release | Other tests on its cores | 2 | 0 |
| The benches with three copies, with faults, and of hubs | Two at once on eight cores, or one on five | 7, 5 and 2 | 0 |
| The bench with three copies | Seven JVMs of system tests on its cores | 1 | 1 |

## A bench starves beside detached nodes

Linux shares the cores out by session. A bench and its nodes are one session, while each node of a system test has its own. In the run that failed, the bench's 14 nodes
took 86 s to start, and writes missed their deadline of 15 s. Its history had no violation.

The longest stall of a bystander was 1.7 and 1.9 s in two whole CI runs, and 11.8 s in one whose system tests ran late. So the benches wait for the heavy stages to end.

## Ports and files

Every stage's ports were added up from its topology. No two ranges overlap, none meets the launcher's search, and all lie below 32768. No two stages were found to write to one file.

## What did not help

An authority node costs about 5 CPU-seconds to start, a store node 2.7 and a command 1.3. The quick compiler takes a third of that. Compiling later (`CompileThresholdScaling=5`) and
going without huge pages gained nothing, in one run each. Over 96% of the classes already come from the archive. So the tests cost what they did.

## What still depends on the machine

| Test | What would have to happen |
|---|---|
| `CleanStopTest` | Its last write takes over a second. It, `NodeOfCopiesTest` and `LostCopyTest` [now allow for a change of primary](ci-races-stalls.md). An idle shard had no takeover in five minutes at a load of 300. |
| `PutBackDiskTest.threeCopies…` | Three nodes take over 15 s to start again. They took 4 s on the crowded cores. |

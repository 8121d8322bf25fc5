# Races in the tests of the store, the client and the gate

A whole CI failed in `ReseedTest.theNewCopyOfAMoveWaitsForTheCopyThatMayBeSoundAndSaysWhy`. We then ran the tests of `store`, `api`, `fence` and `server/runtime` on a machine with a load of 200 to 350, in two ways:

- **Held threads.** A small program holds random threads still, for 2 to 200 ms and 8% of the time, or for up to 500 ms and 20% of the time.
- **A stalling disk.** A preloaded library holds every `fsync` for up to 2.5 s once in 8 s. This found more for each run, and costs no CPU.

| | Tests run before | Failed | Tests run after | Failed |
|---|---|---|---|---|
| Held threads | 2,461 | 4 | 3,343 | 1, the last row below |
| A stalling disk | 286 | 4 | 3,553 | 0 |

## Seen

| Test | Cause | Fix |
|---|---|---|
| `ReseedTest.theNewCopyOfAMove…`, in CI and once here | The test backed the third copy up, and took its log to be trimmed. Trimming waits for up to 30 s while syncs are slow. The empty copy then got sound rows from that whole log, which is right. Three other tests could pass that way without testing anything. | Their set-up waits for the trimming. |
| `RecoveryTest.restoreKeepsDataThatTheLogCannotBringBack` | A full segment grows until the next is prepared, so the last one held 30 rows and a damaged one. Every test that waits for a log's start to pass some row had the same race. | `TestNode.put` waits for the next segment. Tests that trim a follower's log wait for its own. |
| `BorrowedValuesTest` twice, `ReseedTest` and `PutBackCopiesTest` once each | After a stall of 1.2 s a primary hands over, and the write under way is turned away. A follower on the same disk looks quick if it has nothing to sync just then. | `ThreeCopies` turns that hand-over off, with `Tuning.onOneDisk`. The simulation and `DiskPaceTest` still cover it. |
| `ConfirmedReadsTest`, one of two alike | A primary gives up only if its followers fall silent within a second of each other. The test closed them in turn. | It closes them together. |
| `MergedCallsTest` | Calls merged only if 60 threads woke within 50 ms. | The test sets that wait, and demands one request where it allowed 29. A second test covers the wait's end. |
| `ReseedTest.aLongAbsentCopy…`, through `ThreeCopies.handTo` | A stopped follower's late answer brought it back into the in-sync set, just after the test had seen it leave. The primary then stopped too, and the shard rightly waited for it. `StoppedShardTest` has the same steps. | The scripted authority lets a change lose if it adds a process that has ended. |

## A replica that served too early

`ReplicaTest.aReplicaBehindTheLogsStartSeedsItself` once read 200 rows of 205, the 200 being its seed. We could not make it do so again, and found this cause by reading.

A replica whose primary is silent for 2 s serves what it has, unless it has served more before. The silence was counted from the arrival of the last piece, so it included the syncs that store that piece.
A slow disk could so open a replica that had not caught up, although its primary was answering. No row was lost, and it served nothing older than it had served.
The 2 s now begin once the piece is stored. `ServedMarkTest` fails without that, as the mutant `slow-replica-blames-its-primary` shows.

## Found by reading

| Where | Race | Fix |
|---|---|---|
| Copies, searches and damage of a running node's files | A file was renamed or deleted during the walk. Only some callers allowed for that, and most of those missed the walk's own unchecked exception. | `LiveFiles` begins the pass again. Damage no longer rewrites the bytes around it. |
| `BorrowedValuesTest.aBadBlock…` | A follower that lagged put all its rows into one segment, which was never trimmed. | The rows come in six steps. |
| `ReadsAndBlobsTest.aLargeWriteHoldsUp…` | If the second write was made after the upload had begun, it still had time when the upload's ran out, and was sent. | Both wait behind a third until both are made. |
| `RowsServiceTest.clientThatDoesNotRead…` | The first write had a second in which to connect. | It has no limit of its own. |
| `FakeCluster` | It killed and restarted servers on ports that any other process could take meanwhile. | It reserves them. |

## Still open

- `SalvageTest` once ended its JVM with status 70. It did not in about 290 more runs of its tests, 75 of which stopped the node at a random moment, and reading found no cause.
- `ReplicaTest.aReplicaBehindTheLogsStartSeedsItself` still fails if a connection on loopback takes 2 s, and a few of the client's tests if their first takes 2 or 3 s.
- An engine that stands still for 5 s changes the primary under any test of three copies.
- A primary can take a follower that has just stopped back into the set, for up to a second. If the primary stops in that second, the shard waits for its return, and loses nothing. That is [late-1](late-1-a-stopped-follower-is-taken-back.md).

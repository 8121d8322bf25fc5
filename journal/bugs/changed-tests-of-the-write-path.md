# Are the changed tests as strict as before?

A model that wrote none of the changes read those to tests, mutants and checks from `d789f15d` to `71cb26bb`. Nothing was run.
For files that are new in that range, it read the changes that their authors named, and searched the Java, Python and TypeScript tests for removed assertions.

## Weaker

| Test | What was lost | To restore it |
|---|---|---|
| `test_local_fence.py` | A set of stores replaced the count of refusals, after a real failure. The set is stricter about who refused, but lets repeats pass. That was the bug `refusals-1`. | Done. It now requires exactly one from each store. |
| `HostTest`, backlogs | A new erasure has 500 ms, not 10. The backlog's floor is 1,000, not 4,000, and the end has 10 s, not 2. The 300 ms for a burst is gone. Calls now take 50 ms and the burst is larger, which explains some of it. The order is newly checked. | Done: `storesThatAnswerAtOnce…` has the old times and floor. |
| `SyncsTest` (new) | A write may wait 150 ms, not 125, since two syncs overlap and not four. The test of a failure no longer ends a third sync after the failed one. | The limit follows the design. |
| `DiskBudgetTest` (new cases) | Recovery has 70 s, not 65, since the rate now rises more slowly. The floor of 28 MiB/s was never committed, and `journal/disk-budget.md` gives the reason for 4. The old cases are whole in `BulkFilesTest`. | Both follow the design. |
| `lake.py` | A lock puts the catalog's calls in a line, so SeaweedFS's lost commits no longer show. `docs/iceberg.md` states that limit. Stale commits still conflict. | Use a catalog that commits atomically. |

## Restored since

| Test | What had been lost | Now |
|---|---|---|
| `ReseedTest.aFollowerLeavesADamagedSegment…` | It used a queue, and so hid that a key-value copy needed an operator. | It has both kinds. It failed, and a copy now [mends itself](../values-written-once.md#a-bad-block). It waits for that before the second purge. |
| `PutBackCopiesTest.theMarkThatWentAhead…` | Any outcome but acceptance repeated the write, with no limit. | It has its first text again, with no repeat. |
| `MembersTest.norWhenBothDo` | No hashes were compared once rivals were allowed. | Members that applied the same commands must have the same hashes, in every simulation. |
| `RocksBudgetTest` | Nothing checked the limiter's rate. | It is checked when calm, under a cut, and with a flush behind. |
| Mutant `follower-applies-uncommitted` | It was a coarser fault than it said. | It commits just what is synced, and is caught. |
| Mutant `split-keeps-unused-fences` | It was deleted. | It guards `NodeFences`, and is caught. |
| `Trial` | A leftover timer could fail a later check. | It stops each check's timers. It still ignores the logs' shared threads, as it does the network's. |

Mending changed two other tests. `ReseedTest.andDoesSoAgain…` damages the copy a second time, since the first damage no longer lasts.
`BorrowedValuesTest.aBadBlock…` holds up the primary's backups while it reads the alert, and has each case with and without an operator.

## As strict, or stricter

- `GroupCommitTest` is still exact about frames, syncs and answers, with more rounds.
- `PassPaceTest` keeps the case of `BacklogPaceTest` and adds two. `hub-ignores-its-load` replaces `hub-backlogs-unpaced`, whose fixed pace is gone.
- `DutyCycleTest` loses only the pacing by bytes, which `DiskBudgetTest` now covers. `PurgePaceTest` also checks the debt.
- `StoreReportsTest` and `test_tables.py` follow the documented change from `partial` to `settled`. The former also asserts the refusal of the open bug `holds-1`, so its fix must change that line.
- `ProtocolChecks` compares the mark and the progress as before. It compares `local` with itself, which `LocalChecks` checks instead.
- The hold step of `services.py` keeps its assertions. The lift, which starts the erasure, now comes while the service is away, so the 503 is a fair demand. A lift with the service present is left to `release_evidence`, for kept rows only.
- `RoundFaultsTest` accepts one more refusal, by its message, of another writer's delete. The twin table still checks the rows.
- `ModuleBoundariesTest` exempts `LiveNode` like the two other live adapters. `allowed-breaks.txt` gains `Engine.pauseFor`.
- `HubBenchmark` ran only by name, and `bench hubs` replaces it.
- The other mutants follow moved code. The other tests follow renamed interfaces, or gain cases and longer values.

## A second reading

Another model that wrote none of the changes read every change to an existing test, mutant and check in the hundred or so commits that removed the relays and added the node's journal.

| Test | What was lost | Now |
|---|---|---|
| `BarrierPacerTest`, the straggler | Nothing checked when a second straggler leaves. | Restored, with the new design's millisecond. A new case checks the average spacing. |
| Mutant `slow-answers-shrink-the-clients-limit` | It was replaced by one of the node's window, though the client still has its limit. | Restored, and caught. |
| `DutyCycleTest.aStepThatWasHeldUp…` | Steps of a second let any limit from 9 to 10 s pass. | Restored to 10 ms, and still quick. |
| `LargeValueTest.aFollowerHasItBeforeItsFrame…` (new) | It repeats the upload for up to a minute, so it shows that some value arrives early, and not that each does. Each upload's bytes are checked. | Open. It needs a way to set how long the primary waits. |
| `lake.py` and `examples/iceberg/story.py` | Their catalog reuses file names, so they set `cenotaph.abandoned-until-ms` to its greatest value. No real catalog therefore meets the check of a table's other states. | Open. It needs a catalog with unique names. |
| `record/record.py` (new), the purge | Its wait fell from 300 s to 200, or 75 in a large run, and a timeout is now passed over. So "a purge on request ends" cannot fail on one that hangs. | A small run has its 300 s again, and fails there. A large run still judges only the copies that have purged. |
| `record/` (new), leases and rulings | `--lease` now covers only stores with three copies, and no longer `"use": "outage"`. An erasure counts as requested if the audit trail's recovery event says so. | Open. The check should take rulings from what it told the recovery. |
| The simulation | `SimEngine` now counts without a commit, so its built-in stores no longer commit before they count. | It follows the built-in engines. The simulated databases still commit first. |

These follow a changed design, and are exact about it:

- `FlushScheduleTest` has the new thresholds, with a case between them. All nodes now share their moments.
- `LocalRoundsTest` needs a round before the erasure for rows with no generation, and the owners' word after files are copied over newer ones. `S3RoundsTest` names a seal other than 0, which now means that there is none.
- The relays' tests and three mutants went with the relays. One draw fewer changes what each simulation seed does.
- The tests of PostgreSQL's kept rows first tell the engine that there is no hold.

These are as strict or stricter: `HostTest`, `ReseedTest`, `PutBackCopiesTest`, `BorrowedValuesTest`, `CongestionTest`, `SlowTransferTest`, `SweeperTest` and `StoreReportsTest`.
`gathered-frames-never-leave` has the same fault and a test on a manual clock, and its former test stays.
In `KafkaFaultsTest.aCommitFromBefore…` the second group now commits with an epoch, and `norDoesOneThatNamesNoEpoch` has the commit without one, of which one case was then the open bug `kafka-5`.

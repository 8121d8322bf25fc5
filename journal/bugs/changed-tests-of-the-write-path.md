# Are the changed tests as strict as before?

A model that wrote none of the changes read those to tests, mutants and checks from `d789f15d` to `71cb26bb`. Nothing was run.
For files that are new in that range, it read the changes that their authors named, and searched the Java, Python and TypeScript tests for removed assertions.

## Weaker

| Test | What was lost | To restore it |
|---|---|---|
| `ReseedTest.aFollowerLeavesADamagedSegment…` | It uses a queue, which borrows nothing. It no longer shows that an idle key-value follower gets past a damaged segment and purges by itself. For such damage, `BorrowedValuesTest` expects an alert and deletes the data folder as an operator would. | Add the key-value case, as expected to fail if it does. |
| `test_local_fence.py` | A set of stores replaced the count of refusals, after a real failure. The set is stricter about who refused, but lets repeats pass. That was the bug `refusals-1`. | Done. It now requires exactly one from each store. |
| `HostTest`, backlogs | A new erasure has 500 ms, not 10. The backlog's floor is 1,000, not 4,000, and the end has 10 s, not 2. The 300 ms for a burst is gone. Calls now take 50 ms and the burst is larger, which explains some of it. The order is newly checked. | Done: `storesThatAnswerAtOnce…` has the old times and floor. |
| `PutBackCopiesTest.theMarkThatWentAhead…` (new) | Any outcome but acceptance repeats the write, with no limit, so a wrong refusal passes. The writer's alert may come late, and from another primary. | Repeat only an unknown outcome, a few times. |
| `MembersTest.norWhenBothDo` | From the loss of two disks on, no hashes are compared, even within one history. Rival histories must differ, so the old check was wrong here. Positions and "no read is served" are still checked, and no other test is affected. | Compare hashes within each history. |
| `RocksRateLimiterTest`, deleted with its class | `RocksBudgetTest` checks that bytes are counted and runs are owed. It does not check the limiter's rate, or that a flush keeps up with the writes. | Assert the rate under a cut and under a debt. |
| `SyncsTest` (new) | A write may wait 150 ms, not 125, since two syncs overlap and not four. The test of a failure no longer ends a third sync after the failed one. | The limit follows the design. |
| `DiskBudgetTest` (new cases) | Recovery has 70 s, not 65, since the rate now rises more slowly. The floor of 28 MiB/s was never committed, and `journal/disk-budget.md` gives the reason for 4. The old cases are whole in `BulkFilesTest`. | Both follow the design. |
| `lake.py` | A lock puts the catalog's calls in a line, so SeaweedFS's lost commits no longer show. `docs/iceberg.md` states that limit. Stale commits still conflict. | Use a catalog that commits atomically. |
| Mutant `follower-applies-uncommitted` | Its `end` now includes frames that are not synced, so it is a coarser fault than its comment says. | Mutate to `log.commit(synced)`. |
| Mutant `split-keeps-unused-fences`, deleted | Its test moved to `NodeFencesTest`, but no mutant guards the rule. | Mutate `copy.wasOpened()` in `NodeFences`. |
| `Trial` | It ignores `timers`, `log-N-N` and any cached pool's waiting thread. A leftover timer could fail a later check, which would count as a caught mutant. | Require that no timer is pending. |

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

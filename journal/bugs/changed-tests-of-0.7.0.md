# A review of the tests that 0.7.0 changed

A fault test's limits, timing, workload and seed never change to make it pass. A test that is wrong is replaced by one as strict, and someone who did not write the change checks it.
This is that check, by an independent reader (a model). It covers every test, check, model and mutant that was modified or deleted between `1fb771c3` and `e15d304f`, and in the work on Iceberg (`9d191228`), recovery (`41ef09a8`), and Redis and buckets (`9c9a26af`).
The verdicts are model-labelled. They come from reading each difference, and nothing was built or run. The mends below are proposals, and none had been made when this was written.

No change was found that hides a loss of confirmed data. Several checks are weaker, and several new expectations are costs that users will meet.

## Weaker

| Check | What was lost | The smallest mend |
|---|---|---|
| `SubscriberTest.oneThatLagsOverAnErasureHidesTheSubjectAndEndsEqual` | The subscriber now closes, as ledgers-15 requires. The test then writes a lease by hand to reach its old assertions. Its schema has `moves`, so it no longer shows that a lagging subscriber with no moving rows keeps serving, which the manual still promises. | Add a case without `moves` that reads under the agent's own lease. |
| Java's `ConformanceTest`, unchanged | Python's test route now pauses after the write's new last check, since a pause before it hid a missing lock. Java has that check too, and `Endpoint.fill` still pauses before it. So `check-service` would probably pass a Java write that takes no lock. `docs/service-protocol.md` asks for the later pause. | Pause after `fence.check()`. |
| The mutants `journal-replays-over-cuts` and `journal-keeps-erased-rows` | They remove three and two guards at once, where each removed one. Nothing now shows that a test notices the loss of the first guard alone. | Give `JournalFiles.take` and `Appender.clearUnusedSpace` a mutant each, with a test that needs only that guard. |
| `UnnoticedOldDisksTest.aNodeThatMissedTheErasureDoesNotServeTheSubject` | A fault's timing changed: the ledger dies before the disks are copied, and not after. The reason is sound, since a ledger that ran on could now hold a newer mark and expose the disks. The assertions stand, but the old order is no longer run. | Run the old order too, and require 503 from the ledger whether or not the disks are exposed. |
| `SameFormatTest` | With a writer open, it accepted no fault. It now accepts any number of faults that say "fenced by another release", since the new triggers wait for the writer. It does not check what is hidden or refused during that wait. | Move a copy of the checks of `seen()` and `CE001` into the wait. |
| `SweepTriggersTest.aCopyOfTheErasedRowThatHasNoOwnerIsDropped` and `SweepTest.aTriggerThatWritesForTheErasedSubject…` | Both now accept `notes.body` first. They do not assert the refusal without it. | Assert the refusal before `accept`. |
| `LocalRoundsTest.snapshotsWithNoErasedRowStayForTimeTravel` | Its second half required a hole in the history, which caused lakehouse-4, so it was wrong. Its replacement erases nobody with rows. | None is needed for safety. `HistoryTest` covers the new rule and the wait. |
| `test_an_acknowledgement_waits_for_the_guard` | Ann's write moved to before her erasure, so the test no longer writes while that erasure is unacknowledged. | Write again there, and require either a refusal or a row that the sweep removes. |
| Redis's `PurgeTest.oneThatWasSavedAsTheServerStartedIsNotPassedOver` | It accepts a question about `append_only` in place of the one about `snapshot`. | Set `append_only` to false for that store, and require `snapshot` again. |
| `BucketListingTest.whatAnExportCannotSeeStillFailsTheSweep` | `containsExactly` became `contains`, beside the mark of objects-11. | Also require a subset of the two names. |

## New expectations that users will meet

Each follows from a fix, and each turns something that worked into a refusal, a wait or an operator's step.

| Tests | What changed |
|---|---|
| `CopiedValuesTest`, `OutcomesTest`, `OwedRowsTest`, `AwkwardNamesTest`, `SweepTriggersTest`, `DriftTest` | A running total, a search column that a PL/pgSQL trigger keeps, and some histories must be listed or accepted. Until then no sweep runs, and complete erasures turn partial. The old cases that showed these to pass are deleted. The refused shapes are in `triggers.txt`, which checks the names that the rule gives, and runs no sweep. |
| `KeyActionsTest` | ledgers-4: a plain `DELETE` of a reopened subject's rows fails with `CE001`. So does a bulk delete that meets one such row, as the set-up's `DELETE FROM orders` did. |
| `SweptKeysTest` | ledgers-2: a swept row's key cannot be used again for a row with no owner until its index is accepted. |
| `LostMovesTest`, `SubscriberTest` | A database whose rows move closes at the first erasure after a failover. Such a subscriber closes while it lags. |
| Redis's `FenceTest`, now `OtherClientsTest` | hunches-20: a reopened subject's undated key is kept and asked about. A key that was written under the tombstone, which doors-1 deleted, stays readable by a plain client until the answer. The count and the export fail meanwhile. |
| `LocalRoundsTest` | A round also expires older snapshots that have no erased row. The default wait grew from six hours to the table's own, which is five days. `TestLake` sets the wait to zero, so only `HistoryTest` meets that default. |
| `RowChoiceTest`, `FileErasureTest`, `CenotaphTest`, `ConsoleTest` | Any further column of a file raises a question, so a script that used `--yes` alone now needs `--confirm` or `--where`. |
| `FoundingTest`, `ArchiveDebutTest` | A new deployment waits for an operator even with an archive. The mutant `one-blank-node-founds` went with its code. |
| `StandingTest` | counsel-11: an erasure with kept rows in a retired store stays settled for good. |
| `ServiceTest` | A write costs two of the library's statements in place of one. |
| `test_local_fence.py` | localfence-21: an erasure that is not acknowledged exits with 5. |

## As strict, or stricter

| Tests | Reason |
|---|---|
| `SharedFencesTest`, `HaltTest`, `LeaderTest`, `KafkaOperationsTest`, `CopiedValuesTest` | The marks of late-3, block-1, late-1, kafka-6 and pg13-2 are gone. The last now requires whole names and a count of the rest, in 200 characters. |
| `DiskIdentityTest`, `PutBackCopiesTest` | A copy that has surely lost writes must now stop, where it served with an alert. Both halves of the old test of the comparison remain. Clearing the members' marks keeps the mutant `spool-is-no-witness` meaningful. |
| `StandbysTest` | It requires `CE002` where it asserted that the erased row showed. It steps the clock only once the agent has dropped its lock, so a step just before that is untested. |
| The store's `PurgeTest` | A lost log's remains now outlive a purge. The test requires them to be listed as not purged, and no other residue. |
| `KeptRowsHoldTest`, `ConsoleBrakesTest` | The first asserted the refusals that were counsel-2, 5 and 6. The second has more assertions. |
| `SubjectFileTest` | Its helper answers the file's questions. Its two cases of a cut file moved to `QuestionsTest`, which tries every cut. |
| `BucketPrefixTest` | Its folders' names no longer give a hint. |
| `WitnessTest`, `NodeMovesTest`, `EmptiedNode` | A node witnesses with no copy, so the count of seats went. The case of level 5 went with its code, as did `HandInTest`. |
| `LeasesTest`, `WitnessesTest`, `DeparturesTest`, `OldDisksTest`, `Convergence`, `OldAuthorityDisksTest` | The operator's waiver is explicit. Two also show that less does not waive. |
| `GuardRacesTest`, `SpringFenceTest`, `Shop`, `OpenGate`, `MemoryService`, `UnfencedSweeperTest` | They follow the new calls. `OpenGate` records a refusal once for each id, as a hub does. |
| The checks of upgrades, `CommandFieldsTest`, `last-release`, `KeptFolderTest` | The last release is 0.6.0, so the refusals at level 5 are gone. The kept folder gained stores with journals. |
| `testing/outside` | The clinic gained tables, triggers and replays, so each seed's workload is new. Nothing was taken out. It lists or accepts only the columns of `letters` and `chat_log.id`. |
| `witness.pml`, `localfence.pml` | The old searches keep their bounds, and new ones were added. |
| The other mutants | They follow moved code. `postgres-trigger-keeps-cleared-value` now guards the refusal at attach, by another test. |

## The new tests

None was found that checks nothing. `ForeignChangesTest.rowsOpenThatTheLastReleaseHasCheckpointedSince` has no assertion, but fails if the engine refuses to open.

| Test | Risk |
|---|---|
| `KafkaTrimmingTest.aHubThatCannotReachTheAuthorityTrimsNothing` and `KafkaViewsTest.aBrokerThatIsCutOff…` | They sleep 5 s and 10 s, and then assert that nothing has happened. On a busy machine they could pass without their fixes. |
| `KafkaViewsTest` | Unlike its two siblings, it has no `@Timeout`. |
| `ReportTest` | It names the download by the month at that moment, so it can fail as a month ends. |
| `UnnoticedOldDisksTest.disksThatLackOnlyAuditEventsAreExposed` | It copies the disks of paused members. A member that has not yet stopped could remove a file during the copy. |

## Changed after this reading

No independent reader has checked these.

- `OperatorsDayTest` expected a request whose first due date had passed to count as met once the date was moved. It now expects "Finished late" (counsel-10), and checks "met" on another erasure. It also had a requester press a button that the console no longer offers, and now checks that refusal through the command.
- `KeyClockTest` is new in this release. Its fast clocks are now expected to fail (clocks-1).
- `clinic.sql` had gained a history trigger that shows ledgers-6. It left again with that fix, and `UnlinkedRowsTest` now has ledgers-5 and ledgers-6 as expected failures.
- The mutant `lease-ignores-drift` is now caught by a unit test. It was always the simulation's rarest, and after the seeds took new paths, about a quarter of an hour's search had not met it. The simulation itself is unchanged, but nothing now shows that it can find this flaw.

## After that reading

Two cases of `JoinedRowsTest` sweep after a crash or the load of a dump, in a database that has rows of nobody's. Since the fix of ledgers-16, such a sweep waits for `accept_lost_moves`. They now assert that refusal, accept, and go on unchanged. The fixtures of PostgreSQL's upgrades and of `DiscoveryTest` put another database under the bank's agent, which took it for a restore. They now give it an agent of its own. One more trigger of `SweepTest` has its column accepted. `RightsTest` lists the members' call `Peer/ShareCommits`. No second reader has checked these changes.

# Changed tests had no second reader

## Found by

The testers who listed the known bugs. An independent reader, who wrote none of the changes, then checked them.

## How it showed

Tests, mutants, models and checkers had been changed by the authors of the code under test. The verdicts are by reading, unless one says what was run.

### Weaker, and made strict again

| Change | What was lost | Now |
|---|---|---|
| `TokensTest.afterARecoveryAStoreCannotMakeUpARevocation` | It watched for 3 s, not 30. A revocation is applied later, so a slow machine could hide one. | 30 s |
| `StoredWritesTest`, the late original | The marked test became a plain one with a sender that can restart. Its old scene still shows the bug. | That scene is marked again, with a README line (known-8) |
| `RoutingTest.aMixedBatch...` | It follows a new answer for callers with no sender, and so stopped checking that `NOT_PRIMARY` names the primary. | `aSenderIsToldThatTheCopyIsNotThePrimaryAndWhichIs` |
| `Survivors` has one member by default | `RandomSourcesTest` never met the rule for fewer than a majority of disks. | Three members. Two of the 40 seeds are refused over a true erasure, and then pass every check with the operator's ruling |
| `ModuleBoundariesTest` (`4db599e3`) | The copies could call any `...Async` method, even on the common pool. | Only with an executor: a call without one was seen to fail. Its other changes follow renames or add rules |
| `SagaTest`, from 20 failed calls to 100 | Nothing showed that the cost stays the same as failures grow. | Under 90, with 1,000 and with 8,000. It is 88 with 1,000, and the old limit of 20 is **not** met |

### Weaker, and left so

| Change | Verdict |
|---|---|
| `OverloadTest`'s fill resends `Overloaded` writes | The old assertion was wrong. It sends 300 MiB at once to a 256 MiB heap, and a store turns writes away when its engine is a third of the heap behind, so it passed by chance. Every row must still be accepted in the end, no other outcome is allowed, and the tests proper are unchanged. |
| A tester's checker: with leases, a refusal shows no acknowledgement | Right, since the promise starts at the acknowledgement. The old rule was run again on that record: all five objections are calls that ended while the erasure had no answer. The change is wider than needed: a refusal no longer binds even its own store or the authority. Runs with no lease are judged as before. |
| Mutant `relay-serves-later-arrivals` | The line that it broke is gone, and a unit test catches its successor. The simulation no longer answers for it. |
| `SimWrites` always confirms that it is in charge | The simulation does not exercise that new step. `GateTest` does. |

### As strict, or stricter

| Change | Why |
|---|---|
| `WritesTest`, `FakeRows` | The same scene is now plain, in four variants. The fake gains faults and one call, and its count can now be refused. |
| `ListingTest` | A real server replaces the played one. A row may never repeat, and the only failure allowed says to start again. |
| `OpenBugsTest`, `UpgradeTest`, `UncommittedParentTest` | The removed cases are plain in `LostParentsTest` and `ReorderedFencesTest`, and three are narrowed as their README lines are. The upgrade's set-up only moved. An open writer must still hold up the sweep. |
| `ReplicaTest`, `BackupsTest`, `HaltTest`, `LeasesTest` | A backup must fail or be whole. The others keep their assertions. |
| `RebuildTest`, `DoubtsTest` | Three cases expect a refusal that names the way on, and then check the ruling's result. |
| `AuthorityRecoveryTest` | Split in four. A comparison of lines finds no step or assertion missing. |
| `RelayRouteTest`, `WitnessesTest`, `ReplacedKeysTest`, `GrpcTest`, `AuditLogTest`, `RepeatedCallsTest`, `ConsoleAnswersTest` | Each old scene is plain or still marked, or follows a new format or answer. |
| `RefusalRules`, `CopiesCheckerTest` | One unheard event for each resend, where any number passed. |
| `RightsTest` | No row was removed or widened. Each new one is a new call. |
| The simulation's purge check and seed swap | It searches all the log disk's bytes for values, and no longer only decoded records. A crash in a swap is no longer excused. |
| The takeover model | `FETCH_UNCHECKED` and `READ_WITHOUT_BARRIER` gave way to the same flaws in the built protocol. The assertions are the same. `testing/models/check` was run, and gave every expected result. |
| Eight requoted mutants | All were run, and caught. |
| The script for a repair from a damaged replica | It allows a refusal that names `--from`, and requires all 30 rows to be read. It was run with its control, and both passed. |
| The script for ops3-1 | Its copy requires the refusal, and keeps the last check. Not run again. |

### The recovery's and the repair's later changes

A second reader, who wrote none of these, asked whether they excuse a lost hold, tombstone or audit event, a discarded command, or the sweep of a held subject.

| Change | Verdict |
|---|---|
| `RandomSourcesTest.asksUnknownToTrunk` | Sound. It adds to the holds that are owed, which must all be kept, so it can excuse only a hold that stays. It needs a waiting request that the trunk never had or cancelled. It says nothing of a repeated request, which `RebuildTest` now covers. |
| `RandomSourcesTest.erasedAgain`, with the rerun under `--erase-doubtful` | Too wide, and removed. Its operator erased subjects whose reopening was true and audited, and the test then expected that. Such a tail is no longer in doubt, so any refusal now fails the test. `RandomTailTest` covers real doubts, with an operator who tells the truth. |
| `DoubtsTest`'s reopening | Sound. It requires the refusal, where the marked test allowed either outcome. The discarded reopening stays in the log, before a new erasure. That is needed, since rows of that generation may exist, and it happens only on the operator's word. |
| `DamagedSourceTest`: a replica that is sent a damaged backup | Stricter. The replica must keep and serve its rows, and the old assertion remains for when the operator accepts the loss. |
| `DamagedSourceTest`: a repair and its own damaged data | Two new cases, and nothing removed. Damaged data is kept only with `--from`. |

### The changes after `d7c51eb0`

A third reader, who wrote none of these, read every change to an existing test, fixture, mutant and model up to `6406ed40`, and the first reader's own.

| Change | Verdict |
|---|---|
| The simulation's `AuditChecks`: one final event for each write | One accepted loss switched the rule off for the rest of the run. **Tightened:** a loss forgets only the events before it. The 500 seeds with three copies pass, 41 of them with a loss. |
| Redis `PurgeTest`, the save at the start | On a slow machine it passed without the fix. **Tightened** by a case that needs no timing. |
| `AuditChecks`: a write may be told its event twice. `RowChecks`: a resend's refusal is judged as of its first sending | Looser, and right, since a resend gets its first event. No two writes share an event, and an accepted resend is still judged as of its own sending. A resend that is refused afresh is judged more loosely than it need be. |
| `ErasureRoutesTest`: 400 for an id outside ASCII | Right by the documented limit on ids. `InvalidIdsTest` erases the rows by the escaped name. |
| `SignatureTest`, `ReplacedKeysTest`, `NotesTest`, `KeptFolderTest`, `ProofTest` | Stricter on forgeries. True documents that were never recorded are no longer accepted, which is known-28. |
| `OpenBugsTest`, `ReorderedFencesTest`, `LostParentsTest` | Each removed case is plain elsewhere. `NulledJoinsTest` has the guest row that `LostParentsTest` now deletes. |
| `RandomSourcesTest`, `DoubtsTest`, `RebuildTest`, `Timeline` | Stricter. No refusal is excused, and the hold is required. |
| `SurvivingOrdersTest` compares the audit trail's lines | Sound. Those lines are what `verify` hashes, and a checkpoint must now sign them. |
| `ManyKeysTest` | A tighter bound, but still arithmetic. No test measures a heap. |
| `RefusalRules`, `CopiesCheckerTest`, `FourteenStoresTest`, `StoredWritesTest`, `DiskIdentityTest` | Stricter, or the same scene made plain. |
| `RepairTest`, `WriteLogTest`, `RightsTest`, `StampFileTest`, `ManualLoop`, the other fixtures, the start-up model and four requoted mutants | They follow a new format, call or name, and lose no assertion. The mutants and the model were not run again. |
| The script for a change of type | Stricter: five checks beside the exit code, by today's recipe. Not run again. |
| The script for a lagging subscriber | The same verdicts. Only a printed line differs. Not run again. |
| The first reader's changes | Each adds or tightens, except the rerun under `--erase-doubtful`, which is gone. |

### The third reader's own changes

A fourth reader checked `9eb53668`, and found no test looser.

| Change | Verdict |
|---|---|
| `OpenBugsTest`: an open writer, slow clearing, no connection to spare, a `MERGE` and a multixact | Each fails for its own reason. With only its trigger taken out, four report that the bug no longer shows, and the last gets its `40001`. |
| Redis `PurgeTest`: a reset with no known save | It fails once the purge ignores the reset. |
| `PutBackCopiesTest`, `RepairWithoutAuthorityTest`, `InvalidIdsTest`, `WitnessesTest`, `SurvivingTokensTest` | Only added checks. The refusal that became a mark keeps its assertion. The first two have a control beside them. |
| `AuditChecks` | Stricter, by reading: the rule holds again after a loss. |

### Tests that are expected to fail

Each keeps its set-up outside the mark and asserts on a settled result, and none waits without a limit. Three in `OpenBugsTest` would have taken any wrong result or any
`IOException` for their bug, and now say which. The README's line on recoveries had no test.

The third reader added marks for cases that had none: slow clearing (known-10), two of three copies (known-15), a node that has not heard from the authority (brk5-3), and the deleted rows of pg7-4.
The test of an open writer waited only 1 ms, so it did not show that the writer mattered. It now waits for the pass to end.
Four open cases had no README line, and now have one and a mark: the rests of pg7-3 and pg7-8, a `CE003` with no connection to spare, and two more ids of known-30.

Still with no mark of their own are Redis's `Unknown` (known-16) and a repair of three copies (brk5-3). The marks of known-30 check one decision, on no real server.

Two arguments claim too much. In known-16, Redis's app could keep a refusal and hand it to the agent later, unless it dies too. In known-10, the acknowledgement could wait: that is a cost, and no proof.

## Cause

Nobody but the author had read them.

## Fix

The first table, and the marks below.

## Test

The first reader marked three tests, which are plain since their fixes: `StoredWritesTest.norIsOneFromASenderThatCannotRestart` (known-8), and in `SurvivingOrdersTest`, `evenIfTheFirstRestoreHasSinceChangedTheStores` (ops3-6) and
`aPauseThatOnlyTheStoresKnowOfIsKept` (recovery-limits).

## Cost

`TokensTest` takes 27 s longer.

## What failed

A mixed batch with a sender got no rejection from the fake node, so the old `RoutingTest` scene could not simply be given one.

`RandomSourcesTest` was run with 150 seeds, where CI runs 40. Seed 140 fails "no lifted hold returns", with or without the change above, and passes with `HoldMerge` from before the fix of ops3-7. One history lifted a hold, and erased and reopened the subject,
while the other saved a request under that hold. The fix of ops3-7 keeps the hold on purpose there, and the random test's rule does not know of it. The rule has since gained `asksUnknownToTrunk`.

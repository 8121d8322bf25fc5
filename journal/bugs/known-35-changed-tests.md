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

### Tests that are expected to fail

Each keeps its set-up outside the mark and asserts on a settled result, and none waits without a limit. Three in `OpenBugsTest` would have taken any wrong result or any
`IOException` for their bug, and now say which. The README's line on recoveries had no test.

Every line now has one, but a line that lists several cases tests only one. Untested are the other cases of known-10, 11, 12, 15, 16, 24, 25, 28 and 34, and the second chain of checkpoints.

## Cause

Nobody but the author had read them.

## Fix

The first table, and the marks below.

## Test

Newly marked: `StoredWritesTest.norIsOneFromASenderThatCannotRestart` (known-8), and in `SurvivingOrdersTest`, `evenIfTheFirstRestoreHasSinceChangedTheStores` (ops3-6) and
`aPauseThatOnlyTheStoresKnowOfIsKept` (recovery-limits). The ops3-6 test shows the changed registration, and does not run `verify`. A store tells a recovery nothing of a pause, so that fix must extend the fixture too.

## Cost

`TokensTest` takes 27 s longer.

## What failed

A mixed batch with a sender got no rejection from the fake node, so the old `RoutingTest` scene could not simply be given one.

`RandomSourcesTest` was run with 150 seeds, where CI runs 40. Seed 140 fails "no lifted hold returns", with or without the change above, and passes with `HoldMerge` from before the fix of ops3-7. One history lifted a hold, and erased and reopened the subject,
while the other saved a request under that hold. The fix of ops3-7 keeps the hold on purpose there, and the random test's rule does not know of it. The rule was left as it is.

# The last independent reading of changed tests

This follows [the later reading](changed-tests-of-0.5.0-later.md). A model that wrote none of the changes in the first table read them at c173167b, and ran their mutants.

## Changes since that reading

| Test | Verdict |
|---|---|
| `RandomHistoryTest`, after a restore | It was stricter than the form that accepted any closure, but **still loose.** A gain at any time in the history excused a closure, and nothing required one. It has been tightened, as described below. |
| `OnlyStoreDownTest` | It is sound, and replaces nothing. It requires the 503 with its words, a partial erasure, the refusal of a late write and a count of zero. A 202 from its first request would fail it, since the answers to later ones could not be 503. It has no race. |
| `NodeSplitTest.theCleaningEndsThoughALossWasAcceptedOnEachSideOfTheCut` | It is as strict. Its assertions are the same, and its authority now forgets the commits, as a recovered one does. `split-repair-below-the-cut` is caught. |
| `WitnessesTest.norIsARequestThatWaitsCalledSaved` | It is stricter, since it also forbids the words "in force". It fails with either earlier message. |
| The mutant `postgres-key-action-frees-row` | It removes the same condition, and is caught. Its new test clears the link by a trigger, and so isolates that condition. The test of a key's action is still there. |
| The mutant `split-forgets-a-parting` | **It was weaker.** Its test passed with either safeguard removed, so the older one could have been lost unnoticed. It removes one again, and has a new test with a lapsed erasure. The other safeguard has the mutant `split-old-data-reopens-erasures`. Both are caught. |

### `RandomHistoryTest`

Its check of closures could not fail by timing. The test plays the agent, and never calls the check that dates moves each second, so the dates follow from the seed.
By reading, it could have failed wrongly on another seed. A new row of nobody's that gains its first referrer is recorded as a move, and the model counted only rows from before the transaction.

The test now dates the moves before its dump, as an agent would, and its model counts such new rows. A closure needs an erased subject who gained a row after the dump. A closure is also required if
an update after the dump gave a row's subject column to that subject. The same model wrote this change, so nobody else has read it.
A copy with many more restores ran 40 seeds, and none failed these checks. One found [proof-2](proof-2-released-orphan-keeps-its-owner.md).

## Tests that had never been seen to fail

Each fix was undone in a copy, and its journal file has the result. Those of known-12's part for PostgreSQL, open-18's part for PostgreSQL, lens-2, lens-4, lens-8, oath-2, oath-4, seal-1, seal-2 and seal-4 failed as they should.
One test of heir-2 passed without its fix, and lens-10 had no test for one of its three ways. Both are mended.

The marked test of known-24 in `SeatingTest` now requires that the start-up gate is what keeps the member out, and that it serves once the dead member is back.

## Tests that other fixes changed afterwards

The same model read these, and ran none of them for this purpose. Files that are not named only gained cases or assertions.

| Test | Verdict |
|---|---|
| `FenceTest`'s case of a cursor | It is reversed on purpose, and stricter. It used to require the erased rows. |
| open-5 in `ViewsTest` | It is as strict as the expected failure that it replaces. It requires a refusal where that required a filtered read, and adds a snapshot from before the view. |
| `OwnershipModel` | It is stricter. A key's `SET NULL` on a kept row must now be refused. |
| `CommitMemoryTest` and `LogMarksTest` | Together they are as strict as the expected failure of open-4 that has gone. One checks that a member reports only what it has synced, and the other that a write waits for a majority. No single test has both sides. |
| `FoundingTest` | It is as strict. Three nodes must now call where one did, which is the fix, and the old set-up has a case that requires a refusal. |
| `DeploymentTest` | Its set-up is easier, since the test hands the partner its new grants. `NewTokenTest` makes up for that on real processes. **Neither has the shard of three copies** that showed seal-3. |
| `ContactTest` | It is as strict. It begins as a leader, because a new member no longer counts as led, and that has a case of its own. |
| `CertificateTest` | It is stricter. A store witnesses first, so only the archive can cause the refusal, and the message must name it. |
| `HoldConfirmationTest`, `OnlyStoreDownTest`, `TotalLossTest` | They are stricter. |
| `BrakesTest` | It was split into three files, and lost no line. |
| `SweepCountsTest` | Its expected failure of open-18 showed nothing that was open, and is rightly gone. `TestimonyTest` has the fix, and `FailoverTest` has what is left. |
| `test_stray_rows.py`, `test_reopening.py` | The first is stricter. Its old expected failure is an assertion on three databases, though it now checks the export where it checked a read. A new case checks the read on SQLite. The second only has a fuller mock. |
| `OverloadTest` | It is as strict. Its loop gained a bound of ten minutes, where it had none. |
| `FirstStartTest` | It is new. Its last wait has no bound of its own, so a command that hangs would hang it. |

| Expected failure | Verdict |
|---|---|
| open-4 in `LeaseTest` | It has no race, but **shows no loss.** It requires that a lease confirms nothing, which is the opposite of what a lease promises. |
| outer-1 in `ReopenedSubjectsTest` | It is sound now. A new row must be exported first. |
| outer-15 in Python, helm-1 in `TestimonyTest`, open-19 in `ShardMemoryTest`, table-2 in `CopiedValuesTest` | They are sound. Each fails only on the wrong value, and has no race. That of open-19 checks what the copy reports, and runs no recovery. |

## New claims that the rest cannot be fixed

| Bug and claim | Verdict |
|---|---|
| open-4: a write on a lease is known only to the store's own disks. | It holds. |
| quorum-1: a first start and a reinstall of everything look alike. | It holds while the released manual's first start must work with no further step. It is no proof without that condition. |
| deploy-7: no single file serves the clients of 0.3.0 and 0.4.0. | It holds. |
| known-26: released programs send their tokens to a fixed port in plain HTTP. | It holds for those programs, so the bug cannot be ended. Today's own callers could still be protected, as its file says. |
| open-6: a driver that pages through the unnamed portal, and a function's unnamed cursor, look like plain queries. | They do look alike, but **the conclusion rests on a cost.** Every query could check the fences for each row. |
| outer-15, helm-1 and table-2 | Their files claim no impossibility. |

## A reading of that reader's own changes

An independent tester read them, and ran none. The tests of known-24, heir-2 and lens-10 and the two mutants of a split are stricter.
`RandomHistoryTest` is stricter on the whole. It had stopped leaving out receivers who were already erased at the dump, and does so again. Since it dates all moves before its dump, it no longer restores one with undated moves.

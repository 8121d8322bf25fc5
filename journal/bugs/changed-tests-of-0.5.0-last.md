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

## Tests that had never been seen to fail

Each fix was undone in a copy, and its journal file has the result. Those of known-12's part for PostgreSQL, open-18's part for PostgreSQL, lens-2, lens-4, lens-8, oath-2, oath-4, seal-1, seal-2 and seal-4 failed as they should.
One test of heir-2 passed without its fix, and lens-10 had no test for one of its three ways. Both are mended.

The marked test of known-24 in `SeatingTest` now requires that the start-up gate is what keeps the member out, and that it serves once the dead member is back.

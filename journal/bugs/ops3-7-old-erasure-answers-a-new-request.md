# A redone restore answered a new request with an erasure that came before it

## Found by

An independent tester of the operator's tools.

## How it showed

Ann was held in one backup, and lifted, erased and reopened in a later one. After a restore from the first, a new request for her
waited. The restore was redone with the second. The request then showed as complete, and her row was served.

## Cause

[The earlier fix](ops2-7-recovery-ends-a-later-hold.md) asked whether the other history had ended the hold, and took the request to
have gone with it.

## Fix

While the subject is live, a request counts as answered only if some history has carried out or cancelled that very request.
Otherwise it and its hold stay, and a note says what to do if the erasure came later.

A repeat of a waiting request left no record, so it was still answered by the other history's erasure, or ended by its cancellation. A request now keeps the
time of its last repeat. If the history that ended it had not seen that repeat, the recovery takes the repeat for a request of its own.

## Test

In `RebuildTest`: `norDoTheyIfTheirHistoryEndedTheHoldAndNeverHadTheRequest`; `norIfTheRequestWasRepeatedInIgnoranceOfThem`, which was expected to fail; and the
two cases after it.

## Cost

The operator has one more hold to look at. A repeat rewrites one record. Repeats in both histories are ordered by their clocks, and one that an earlier release applied is not recorded.

## What failed

An independent reader ran more seeds of `RandomSourcesTest`, and seed 140 failed. Its rule had to learn that such a hold stays. The seed then showed
that the same recovery was refused when run again, because the recovered state seemed to have erased the subject without knowing of the hold. A state
that has the hold is no longer said not to know of it.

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

## Test

`RebuildTest.norDoTheyIfTheirHistoryEndedTheHoldAndNeverHadTheRequest`. `norIfTheRequestWasRepeatedInIgnoranceOfThem` is expected to
fail, for the case below, at which nothing was tried.

## Cost

The operator has one more hold to look at. A caller who repeats a request that both histories have is still answered by that
request's erasure, since a repeat leaves no record of its own.

## What failed

An independent reader ran more seeds of `RandomSourcesTest`, and seed 140 failed. Its rule had to learn that such a hold stays. The seed then showed
that the same recovery was refused when run again, because the recovered state seemed to have erased the subject without knowing of the hold. A state
that has the hold is no longer said not to know of it.

# Open: a loop of foreign keys through two erased subjects' rows is swept only if both are in one batch

## Found by

Seed 31 of `RandomHistoryTest`, as it was first written.

## How it showed

Cy's pot refers to Di's card, and that card refers to the pot. Both are erased. Each sweep deletes nothing, and gives no error, since
the row in its way is one that another erasure will delete. Both erasures stay partial, and the rows stay hidden.

## Cause

A loop is deleted in one statement, from the rows of the batch's own subjects.

## Test

`OpenBugsTest.aLoopOfTwoErasedSubjectsRowsIsSweptThoughTheirSweepsTakeTurns` is expected to fail. It also shows that a joint batch ends
both. The generated histories finish with a joint sweep if their schema has a loop.

## What was considered

Neither was built. Deleting the other subject's row as part of the loop would skip that erasure's checks, such as for undated rows.
Adding that subject to the batch is sound, but needs its writers awaited and its rows credited to its own erasure.

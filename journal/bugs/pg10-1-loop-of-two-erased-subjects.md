# A loop of foreign keys through two erased subjects' rows was swept only if both were in one batch

## Found by

Seed 31 of `RandomHistoryTest`, as it was first written.

## How it showed

Cy's pot refers to Di's card, and that card refers to the pot. Both are erased. Each sweep deletes nothing, and gives no error, since
the row in its way is one that another erasure will delete. Both erasures stay partial, and the rows stay hidden.

## Cause

A loop is deleted in one statement, from the rows of the batch's own subjects.

## Fix

A row that is due, and that a sweep could not delete, sets to null its own keys to other erased subjects' rows. That changes only a
hidden row of the sweep's own subject. The other sweep can then delete its row, and the first one follows at its next try.
`SweepTest.aLoopOfTwoErasedSubjectsRowsIsSweptThoughTheirSweepsTakeTurns` shows it.

## Still open

A loop in which no key can be set to null goes only in a joint batch. That is so if each key is `NOT NULL`, a subject column, or
itself referred to. `OpenBugsTest.aLoopOfTwoErasedSubjectsRowsIsSweptInTurnsThoughNoKeyCanBeNull` is expected to fail. The generated
histories finish with a joint sweep if their schema has a loop.

## What was considered

Neither of these was built. Deleting the other subject's row as part of the loop would skip that erasure's checks, such as for undated rows.
Adding that subject to the batch is sound, but needs its writers awaited and its rows credited to its own erasure.

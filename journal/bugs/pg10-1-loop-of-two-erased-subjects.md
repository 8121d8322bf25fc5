# A loop of foreign keys through two erased subjects' rows was swept only if both were in one batch

## Found by

Seed 31 of `RandomHistoryTest`, as it was first written.

## How it showed

Cy's pot refers to Di's card, and that card refers to the pot. Both are erased. Each sweep deletes nothing, and gives no error, since
the row in its way is one that another erasure will delete. Both erasures stay partial, and the rows stay hidden.

## Cause

A loop is deleted in one statement, from the rows of the batch's own subjects.

## Fix
When a sweep of a subject changes nothing, and other erased subjects' rows refer to what it had to leave, those subjects join the batch. Their
writers are awaited first, and their rows are credited to their own erasures.
`SweepTest.aLoopOfErasedSubjectsRowsGoesThoughTheirSweepsTakeTurns` has a loop through four subjects.

## What failed
The first fix set a stuck row's own keys to null. That left every loop whose keys are `NOT NULL`, so it was removed.

# An attach under load had apps' transactions ended for deadlocks

## Found by

Three independent testers of the PostgreSQL connector saw `40P01` under load, and none traced it. A fixer read that `attach --after` took the fence off before
it took its locks.

## How it showed

In 90 s of the testers' load, 5 of 10 attaches failed and apps got 9 deadlock errors. Those that were read in the server's log were with the step that locks the tables.

## Cause

That step's waits added up to more than `deadlock_timeout` while it held other tables. A first attach, a migration and a detach locked tables one by one with no such step.

## Fix

All four take every table and partition first (`lock-tables.sql`). With a table held, a wait ends before any other waiter's one check for a deadlock is due,
and does not begin if the holder is waiting for the attach. It then lets go and tries again, for 20 s.

## Test

`AttachLocksTest`. The four cases of `noAppIsEndedForADeadlock` failed before. In 150 s of the same load, apps got no deadlock error, and 17 of 19 attaches passed.
The other two gave up on a lock and changed nothing.

## Cost

Apps can be held up in short spells for 20 s. A migration's own statements can still deadlock on a table that is not attached, as any migration can.

## What failed

The first version waited 2 s for the first table and then gave up, and 5 of 15 attaches failed. The guess was that a holder's second connection had queued behind
the attach, which the server cannot see. So a short wait now comes first.

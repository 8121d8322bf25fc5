# `attach` never got two tables that were each always being read

## Found by

An independent tester who tried to break the fix of pg5-4, which caused it.

## How it showed

With overlapping reads of 1.2 s on two tables, `attach` failed after 21 s. Release 0.2.0 took 3 to 4 s.

## Cause

So that no app is ended for a deadlock, it waited at most 0.7 s for any table but the first.

## Fix

After 12 s of short waits it waits 2 s for each table, as 0.2.0 did.

## Test

`AttachLocksTest.itGetsTwoTablesThatAreEachAlwaysBeingRead`. Its first form passed in both runs without the fix, since readers on a timer leave a gap by chance.
Each reader now lets go only once `attach` has waited 0.9 s for it. Without the longer waits, that fails with the lock timeout.

## Cost

Such an attach takes over 12 s. From then on, an app that reads one table and then another can be ended with `40P01`.

## What failed

Whether a reader will go on to a held table cannot be known while it reads, so no wait beyond `deadlock_timeout` is free of that
risk.

So that is still open, and `AttachLocksTest.noAppIsEndedOnceItInsists` is expected to fail. Failing the attach in place of the longer waits was written and taken back, since it brings this bug back.
Rejected on paper: a wait of 1.7 s, in which the attach's own check for a deadlock comes first, but only by the milliseconds between the two waits' starts. A second connection
that cancels the wait has a like race.

## Ended in 0.4.0

`attach` no longer insists on its locks. It gives way, and waits for a long transaction with no app queued behind it. The sections above
describe the connector before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been
[replaced](../postgres-tests.md).

Tests: `AttachLocksTest.itWaitsForALongTransactionWithNoAppQueuedBehindIt` and `AttachLocksTest.noAppIsEndedForADeadlock`.

## What is still open

That change shortened the readers of the first test from 0.9 s to 60 ms. With 0.9 s, `attach` gives up after a minute, names the readers and
loses nothing. `AttachLocksTest.evenIfNoReadEndsWithinItsLongestWait` is that case again, and is expected to fail.

It cannot pass while the manual promises that apps queue behind `attach` for 400 ms at most. The server queues every later query behind a
waiting lock, and these readers end only after a longer wait. A longer wait would trade a failed command for stalled apps.

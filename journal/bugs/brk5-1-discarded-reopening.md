# brk5-1: a recovery from a lone disk applies a reopening or a lift that Raft discarded

## Found by

An independent tester of this round's fixes.

## How it showed

The leader lost its network and died with a reopening in its log that never committed. The other two nodes went on, and acknowledged
a new erasure of that subject. Their disks were then lost. A recovery on the old leader's disk reopened her.
Unit tests show the same for the reopening and for the lift of a legal hold.

## Cause

`Doubts.tail` doubts only the erasures beyond what is known to be committed. Everything else in that tail is applied.

## Fix

A subject who is live only by such a reopening is in doubt. `--erase-doubtful` erases them again, and `--spare` leaves them reopened under a hold.

Still open: the lift, and by reading a cancellation. The recovery must first know how far the disk's commands are committed, where it now knows that
only of its fences. There was no time to try that.

## Test

`DoubtsTest.aDeposedLeadersReopeningIsNotAppliedUnasked`, which was expected to fail before the fix. `norIsItsLiftOfAHold` still is.

## Cost

One more question for the operator, about a true reopening that no store had fetched.

## What failed

Nothing.

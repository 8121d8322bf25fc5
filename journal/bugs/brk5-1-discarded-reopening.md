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

None yet: it was found minutes before the last changes were due. Such a reopening or lift needs the operator's ruling too. For a lift,
the recovery must first know how far the disk's commands are committed, where it now knows that only of its fences.

## Test

`DoubtsTest.aDeposedLeadersReopeningIsNotAppliedUnasked` and `norIsItsLiftOfAHold` are expected to fail.

## Cost

None.

## What failed

Nothing was tried.

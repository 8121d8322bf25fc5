# A second erasure was credited with the first one's rows

## Found by

An independent tester of recorded histories.

## How it showed

A subject with 6 rows was erased, reopened and erased again, while its node was restored from a backup older than both. Both
certificates said 6, and the second called that exact. In a recorded run, exact counts also rose after completion.

## Cause

A sweep takes every dead generation and returns one number. The newest erasures are swept first. The authority keeps the largest
report, also after the node has confirmed.

## Fix

A node reports no rows for an erasure that it has already confirmed, other than kept rows whose time has come. Rows that may belong
to another erasure of the same subject are counted for neither, and the counts that are open become lower bounds. That is when a
later tombstone exists, or when an earlier one does and the data predates what was complete.

## Test

`SweepCountsTest.rowsThatARestoreBroughtBackAreCountedForNoErasure` and `aConfirmedCountDoesNotRiseWhenOldRowsComeBack`.

## Cost

In those cases the count is a lower bound, where a count by generation would be exact.

## What failed

Counting by generation was dropped unbuilt: it changes `Engine.sweep`, which every connector implements. The mirror case, the first
erasure taking the second one's rows, was found by reading.

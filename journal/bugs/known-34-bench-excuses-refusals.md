# The bench excuses any number of audit events for a write that met a fault (open)

## Found by

A reader of the project's history.

## How it showed

The checker passes a history in which one write, answered within 10 microseconds, has 1,000 audit events.

## Cause

The client resends by itself, each sending that the gate refuses has its own event, and the history does not say how often a write was sent.

## Fix

None. There was no time to build one. The client must tell the bench of each resending, on streams, in uploads and for jobs, and the history must record it.

## Test

`CopiesCheckerTest.oneWriteDoesNotExplainMoreRefusalsThanItCanHaveHadSendings` is expected to fail.

## Cost

None.

## What failed

A bound from the write's duration was rejected on paper: a change of primary resends with no pause, so it would be a guess.

## A related find

An independent tester of the core paused a primary while a write was sent again to its successor. On waking, the old primary audited a second refusal in 2 of 2 runs,
and in 1 of 2 it audited as refused a write that had been accepted before the erasure. It judges what it had queued without confirming that it still leads.
This is open too, and has no test of its own.

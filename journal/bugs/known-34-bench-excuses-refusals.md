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

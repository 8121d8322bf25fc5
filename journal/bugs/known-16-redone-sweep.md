# A restart removes a planted row with no lapse (open)

## Found by

This journal, in `patrol.md`.

## How it showed

A row is put in behind the gate after its subject's sweep, and the node crashes before a checkpoint. The row is gone after the
start, and nothing records that it was there.

## Cause

The start redoes the journalled sweep, which cannot tell that row from those that it had removed before.

## Fix

None.

## Test

`JournaledEngineTest.aRowPlantedAfterASweepIsLeftForThePatrolByARestart` is expected to fail.

## Cost

None.

## What failed

Nothing was built. These designs were worked through on paper:

- Journal how many rows each sweep removed, and call any more at the redo a lapse. A crash also brings back rows whose deletes were not flushed, and a sweep of every
  generation meets a reopened subject's rows, so plain crashes would put false lapses on certificates. It also misses the marked test's case: one row swept, one found.
- Journal which rows were removed. That has the same false lapses, and grows the journal with each subject's size.
- Have each engine store, in the same flush as its rows, which sweeps it holds, and skip those. That mends the marked test, and changes five engines' formats. It still
  misses a row that is planted before that flush, or after a crash that came before it.
- Flush before confirming a sweep. That is exact, but puts a paced flush, of up to 5 s, into every erasure.

The row is removed in every case. What is missing is the record that it was there.

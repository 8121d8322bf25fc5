# A restart removes a planted row with no lapse (narrowed)

## Found by

This journal, in `patrol.md`.

## How it showed

A row is put in behind the gate after its subject's sweep, and the node crashes before a checkpoint. The row is gone after the
start, and nothing records that it was there.

## Cause

The start redoes the journalled sweep, which cannot tell that row from those that it had removed before.

## Fix

A node with no writes never took a checkpoint, so any later crash redid its sweeps. Now a sweep makes one due, as a write does, so only a crash within about 30 s of the sweep is affected.

No rule at the start can close all of the rest. In one run the sweep had not reached the engine's files at the crash, and the row is back. In the other it had, and someone put the same files back. The disks are equal,
and only the second is a lapse. So the sweep would have to be in the engine's files before it is confirmed.

## Test

What is left is part of [L24](L24-three-gaps-in-the-record.md), and has its test there. `PurgeTest.anIdleNodeTakesACheckpointOfItsSweeps` has the mutant `idle-node-keeps-its-sweeps`.

## Cost

An idle node takes a checkpoint up to every 30 s while it sweeps.

## What failed

A flush before each confirmation was built, in place of journalling the sweep. The marked test's assertion then held, and `small.json` found no violation. In one pair of runs on a crowded machine, the median
erasure took 2.9 s in place of 1.5, a subject with many rows 4.9 s in place of 0.9, and the median write 209 ms in place of 83. Four other tests of the journal failed, and were not looked into.
It was not kept: every erasure would force a flush in every store, at the cost of other subjects' writes, for the record of a row that is removed anyway.

These were worked through on paper:

- Journal how many rows each sweep removed, and call any more at the redo a lapse. A crash also brings back rows whose deletes were not flushed, and a sweep of every
  generation meets a reopened subject's rows, so plain crashes would put false lapses on certificates. It also misses the marked test's case: one row swept, one found.
- Journal which rows were removed. That has the same false lapses, and grows the journal with each subject's size.
- Have each engine store, in the same flush as its rows, which sweeps it holds, and skip those. That mends the marked test, and changes five engines' formats. It still
  misses a row that is planted before that flush, or after a crash that came before it.
- Spare rows whose offset lies beyond the sweep's. After an earlier crash an engine can hold such rows honestly, so erased rows would come back.

The row is removed in every case. What is missing is the record that it was there.

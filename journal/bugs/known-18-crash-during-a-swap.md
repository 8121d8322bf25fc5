# A copy that crashed while it swapped in a backup counted as a lost disk

## Found by

It was known from the design, and the simulation excused it.

## How it showed

Such a copy started with no log, so crashes alone could stop a shard.

## Cause

The old log went first, and the new one came last.

## Fix

`SeedSwap` builds the new log beside the old one. Once it is whole, any start finishes the swap. The simulation's excuse is gone. It runs the same order of
steps, and crashes before any of them.

## Test

`ReseedTest.aCrashWhileTheBackupIsSwappedInLosesNoLog`, and the simulation with the mutant `log-swapped-before-data`.

## Cost

One more folder name, `log/next-writes`.

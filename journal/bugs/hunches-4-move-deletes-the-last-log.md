# A move deleted the only log that had a confirmed write

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

As a move ended, the new end was put back, and the old end lost its data and backups. `accept-loss` called the old end empty, and the move then deleted its log.

## Cause

A copy's holding left out a log that did not continue its own data, and a repair read only the repairing node's log.

## Fix

A repair asks each copy that cannot take the shard over how far its log goes, fetches any that goes further, and adds it. `Succession` keeps a copy whose log has writes that a repair has gone on without. A rebuild or a wipe sets such a log aside, as in [hunches-21](hunches-21-purge-deletes-a-lost-log.md).

## Cost

A repair may fetch a whole log.

## What failed or is left

A node of 0.6.0 sends no log by itself, and still deletes its own.

## Test

`SalvageTest.aFormerNodeKeepsALogThatContinuesNoDataOfItsOwnAndARepairAddsIt`.

# An older engine folder served old rows

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

A stopped node's `data/current/rows` was replaced by an older copy. All five engines served without a confirmed write, and with no alert.

## Cause

The marker of how far the rows go lay beside `rows`, and nothing inside was compared with it.

## Fix

Each checkpoint and backup first writes a `FlushStamp` inside each part of the engine. A folder whose stamp is behind its checkpoint does not open, and the message says to move the data folder away. The node then rolls forward from its backups and log.

## Cost

Two more syncs in a checkpoint, and four in a search store's.

## What failed or is left

Replaying from the lower marker would not do, since the sweeps between the two are in no journal any more.

Release 0.6.0 deletes the stamp from an append log. So there a missing stamp passes, and rows that are put back to before the upgrade go unnoticed.

## Test

`ForeignChangesTest.rowsFromBeforeAWriteDoNotOpen`, `norDoRowsFromBeforeASweep` and `rowsOpenThatTheLastReleaseHasCheckpointedSince`.

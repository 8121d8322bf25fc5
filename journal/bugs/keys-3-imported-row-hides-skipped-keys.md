# One imported row, or a numeric key, let a lost key be used again

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

As [wal-5](wal-5-key-fetched-while-closed.md).

## Cause

The refused range began at the table's highest key, and was only for integers.

## Fix

It begins at the highest key that the sequence has reached, and covers `numeric`.

## Cost

None.

## Test

That of [keys-2](keys-2-base-backup-skips-no-key.md). Only the tester's script has a `numeric` key.

# A clock that was set back hid a backup from a certificate

## Found by

An independent tester of the core.

## How it showed

A row was planted behind the gate and found. The node was backed up while its clock was two minutes fast, and purged once the clock
was right. The certificate listed no backup, though that one held the row's bytes.

## Cause

After a find, a backup counted as clean if its date was later than the purge's. Both dates come from the node's clock.

## Fix

A node reports its backups before it reports a purge. The authority dates the purge later than every backup that it knows of by
then.

## Test

`EveryCopyTest.aBackupFromBeforeAFindsPurgeIsListedThoughItsClockWasAhead`, which fails without the fix.

## Cost

While a node has a backup that is dated in the future, its purges are dated there too. That is later than the truth, and never
earlier.

## What failed

Having the node distrust any backup from the future would miss a step that fell between two listings. It was not built.

# A clock that was set back hid a backup from a certificate

## Found by

An independent tester of the core.

## How it showed

A row was planted behind the gate and found. The node was backed up while its clock was two minutes fast, and purged once the clock
was right. The certificate listed no backup, though that one held the row's bytes.

## Cause

After a find, a backup counted as clean if its date was later than the purge's. Both dates come from the node's clock.

## Fix

A node reports its backups before it reports a purge. The authority keeps, with the purge, the latest date on any backup that it knows of by then.
Only a backup of a later date counts as clean.

## Test

`EveryCopyTest.aBackupFromBeforeAFindsPurgeIsListedThoughItsClockWasAhead`, which fails without the fix.

## Cost

Eight bytes for each range that is purged.

## What failed

The first fix moved the purge's own date past the backups'. An independent tester (brk6-3) got a certificate whose `purged_at` was a day after its
`issued_at`.

Having the node distrust any backup from the future would miss a step that fell between two listings. It was not built.

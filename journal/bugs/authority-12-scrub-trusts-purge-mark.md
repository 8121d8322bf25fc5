# A scrub called a backup clean that held a planted row

## Found by

An independent tester of the authority.

## How it showed

A row was imported behind the gate after its erasure had been purged. A backup taken then was skipped by `scrub`, which said that it
held no erased row.

## Cause

The scrub trusted the purge mark that the backup had inherited from the live data.

## Fix

Only a scrub's own scan makes a backup clean. That also covers a planted row that the patrol has yet to find.

## Test

`BackupsTest.aScrubDoesNotTrustThePurgeMarkThatCameWithTheData`.

## Cost

A backup that was already clean is rewritten once.

## What failed

Lowering the mark at a find, the tester's sketch, misses a backup taken between the import and the find.

# A backup that failed stayed on disk, unlisted

## Found by

An independent tester of the core. Only the headline of the report survives, so it was shown again by a test, and not on real nodes.

## How it showed

No scrub or certificate knew of it until the next start.

## Cause

A failure after the draft had been renamed left the folder in place.

## Fix

It is removed, and the node stops if that fails too.

## Test

`BackupsTest.aBackupThatFailsOnceItIsInPlaceIsRemoved`.

## Cost

None.

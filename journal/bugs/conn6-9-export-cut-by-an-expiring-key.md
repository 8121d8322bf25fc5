# A subject with expiring Redis keys could not be exported

## Found by

An independent tester of the connectors.

## How it showed

A subject had 10 MB in Redis, and an app kept writing keys that expire after 5 s. All of 20 exports were cut.

## Cause

A page leaves out the values after its first MiB, and the export fetches those one by one. It had written the start of the line by
then, so a row that had gone could only fail the export.

## Fix

The line begins with the first byte of the value. A row that has gone is left out, as it would be had it gone a moment before the
listing. An erasure still fails the export.

## Test

`ExportTest.aLargeRowThatGoesOnceListedIsLeftOutUnlessItsSubjectWasErased`, which fails without the fix.

## Cost

None.

## What failed

Nothing.

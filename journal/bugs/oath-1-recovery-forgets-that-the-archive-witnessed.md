# oath-1: a recovery trusted the stores for an erasure that only the archives had witnessed

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

Ann was erased while the store was down. The authority and its archive were lost. After `restore --no-archive`, the store served her at once.

## Cause

Most members' archives can stand in for the store nodes at an acknowledgement, but a recovery counted only the store nodes.

## Fix

If an archive is configured, a recovery also closes the stores unless it has read half of the members' folders.

## Cost

After any recovery with `--no-archive`, no store serves until `hold confirm`.

## Test

`LostFactsTest.theArchivesMayHaveBeenTheOnlyWitnesses`.

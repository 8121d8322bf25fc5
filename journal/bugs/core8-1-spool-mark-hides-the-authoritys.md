# A spool's mark hid the authority's, and an old disk served

## Found by

An independent tester of the core.

## How it showed

An only copy's disk was copied while the authority was away, and the node then logged 100 refusals. It moved to the copy, with a new spool, and confirmed 20 writes. When the first machine was started again, it served with none of them.

## Cause

The log was checked against the higher of two marks. Offsets of two histories cannot be compared, and logged refusals move a log on with no authority. So two of this round's fixes, of known-15 and known-34, made the bug together.

## Fix

An only copy's log must account for both marks.

## Test

`DiskIdentityTest.aHigherMarkInTheSpoolDoesNotHideTheAuthoritysOfAnotherHistory`, and the tester's script.

## Cost

None.

## What failed

Preferring the authority's mark whenever the epochs differ was rejected: after a restore of the authority, the spool's is the newer.

The first version kept a sound node out if it restarted after a repair with no write since, as `RepairTest` showed. Its spool's mark named the log's start with the lost log's epoch, and the authority's equal mark had hidden that.

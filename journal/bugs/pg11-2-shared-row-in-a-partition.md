# A shared row could not move to another partition

## Found by
Running an earlier tester's script against the new connector. It had been mapped to a test, and not run.

## How it showed
A co-owner's update failed with `0A000: cannot retrieve a system column in this context`.

## Cause
The policy that guards shared rows read `xmax`. The server also checks that policy on a new row, which has no `xmax` while it is routed to a
partition.

## Fix
The policy reads `xmax` only of a row that has a place.

## Test
`SharedRowsTest.aSharedRowCanBeReturnedFromAPartitionAndMovedToAnother`.

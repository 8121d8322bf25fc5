# operator-15: `init` refused to change a store's schedule

## Found by

An independent tester of the operator's tools.

## How it showed

Adding `schedules` to a deployed topology got "The kind, shards and primary of ledger are fixed".

## Cause

The comparison left out only the lease and the copies.

## Fix

It leaves out the schedule too.

## Test

`DeploymentTest.aStoresScheduleCanChange`, in the launcher.
It fails under the mutant `schedule-is-fixed`.

## Cost

None.

# The guard for disabled triggers refused a write with no audit event

## Found by

`PostgresFaultsTest`, in one full run of the checks.

## How it showed

An insert for a bystander got `CE002`, and no event ever came. It was the first error after a dump's restore had committed.

## Cause

The transaction's snapshot was older than the restore. The new guard looked for the table's trigger under that snapshot, saw none,
and refused as if it were disabled, before the policy that records refusals.

## Fix

A snapshot that cannot see the table fails with `40001`, which says to retry and claims no refusal.

## Test

`RestoreTest.aWriteFromBeforeARestoreIsToldToRetryAndNotRefusedOffTheRecord`.

## Cost

None on the usual path.

## What failed

We first suspected a lease that ended between a read and a write, and then event ids that a restore had rewound. The recorded
history had no read of that subject before the failure, which only an empty snapshot explains.

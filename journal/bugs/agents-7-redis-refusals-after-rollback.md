# After a rollback, Redis refusals were called durable and never audited

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

After `DEBUG RELOAD` or a failback, writes were answered `Unverified` with the ids of earlier events, and the audit log dropped them as repeats.

## Cause

The queue took a new boot id only when the run id changed, so its rewound sequence numbers were used again.

## Fix

The queue has a seal of its own, like [the fences'](agents-6-redis-failback.md), and takes a new boot id when that is broken. A writer now waits for a
receipt that names its own boot id, where it used to read a counter that all boot ids shared.

## Test

`RollbackTest.aRefusalAfterARollbackHasAnIdOfItsOwn`.

## Cost

A key for each boot id, for a minute after its last refusal. Events that were dropped before this fix cannot be found again.

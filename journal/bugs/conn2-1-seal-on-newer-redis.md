# The seal did not break on Redis 8.8 or Valkey 9.0

## Found by

An independent tester of the fix for [agents-7](agents-7-redis-refusals-after-rollback.md).

## How it showed

After a reload or a failback on those servers, refusals were again called durable and never audited.

## Cause

The seal was a short text, and was taken for broken when it was no longer in the raw encoding. Those servers load such a text raw if its key's name is long enough, so it failed open.

## Fix

The seal is a 64-bit integer, which a load stores as one. At each claim the agent tries that with `DUMP` and `RESTORE`, if it may run them, and refuses a server on which the seal survives.

## Test

`RollbackTest.aLoadedSealIsAnInteger`. No server at hand makes the claim's check fail, so that path has not run.

## Cost

Up to nine more commands in a claim.

## What failed

`RollbackTest.aReplicaThatJoinsAndASnapshotThatIsTakenCloseNothing` failed twice here, because its `SAVE` came before the server had reaped the child that fed the replica. It now waits for that.

# A restore took back PostgreSQL's rules, erased keys and erasure times

## Found by

An independent tester of the connectors. Only the finds' headlines survived, so the cases below are reconstructions. This covers conn-1, 6 and 10, and
`restore-from-before-attach-stays-complete`.

## How it showed

- conn-1: `keep` was added after a backup. The restored database had the old rules, and no fault.
- conn-6: the backup was older than a customer. After the restore, a late write under her erased address was accepted.
- conn-10: a period that runs from the erasure began again after a restore. A second erasure of the subject moved the time from which it ran too.
- After a restore from before the attach, the agent could not open the database, and so reported nothing.

## Cause

All of that was kept only in the database, and the fence has one time for each subject.

## Fix

- `KnownRules` keeps the newest rules' hash on the agent's disk. Older rules, or an agent's file that this copy never had, are a fault until an
  attach.
- `cenotaph.erasure` has each erasure's time. `ErasureRecord` keeps those, and the hashes of keys that no foreign key guards, on the agent's disk
  before a sweep commits them. Each agent puts back what a database lacks when it connects.
- If an agent has seen the database attached and it no longer is, `UnattachedStore` reports a fault that withdraws every confirmation.

## Test

`OldBackupTest`, and `PostgresTest.aRestoreFromBeforeTheAttachTurnsErasuresPartial` on real processes. That last one was not run without the fix.

## Cost

A database that is restored with older rules stays closed until it is attached. With such joins or kept rows, a sweep's first batch syncs one more
file, which is never trimmed. If the agent's disk is lost together with the database, the keys and times since the backup are lost.

## What failed

Two designs were dropped on paper. Keys under a foreign key are not put back: a restore rewinds sequences, so they would be refused to their next
holders. A key does not come back with its position, which would give the erased subject the rows of whoever had it in the backup.

## What was left open in 0.3.0

The loss of the agent's disk with the database. `OpenKeyBugsTest.anErasedKeyIsRefusedThoughTheAgentsDiskWasLostWithTheDatabase` is expected to fail, and the lost
times have no test. No fix was tried. One would keep the keys' hashes and the times at the authority.

## Narrowed in 0.4.0

The late write has ended, since refusing it needs no record of keys. A `keep` period that runs from the erasure still starts again if the
agents' disks are lost with the database. The rows are then kept longer, and none is lost or shown. A fix would send the erasure's time with
its fence, which is a change to the fence log's format. It was not tried. The sections above describe the connector before [owners were
stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `LateWritesTest.andAfterARestoreThatLostTheAgentsDiskToo` and `OpenBugsTest.aKeepPeriodDoesNotRestartThoughTheAgentsDiskWasLostWithTheDatabase`.

## Ended in 0.4.0
The fence log did not have to change. A store already tells the authority of kept rows before it confirms, and the reply now has each erasure's
time. The store takes that time if it is over a minute earlier than its own, and sweeps again. The agent's own record stays, since it is exact
and also knows which tables were attached then.

Tests: `FaultyStoreTest.aStoreThatSweepsLateIsToldWhenTheSubjectWasErased` for the node and the authority, and
`OldBackupTest.aKeepPeriodRunsFromTheAuthoritysTimeIfNothingHereRemembersTheErasure` for the database. They replace the expected failure.

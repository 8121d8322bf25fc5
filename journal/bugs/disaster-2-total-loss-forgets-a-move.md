# A total loss forgot a move

## Found by

An independent tester of backups and recovery.

## How it showed

The shard started empty on its old node, while its new node had the backup.

## Cause

Moves were learnt only from spools, which were lost.

## Fix

Each copy tells a recovery of its newest backup. If a node that the state lacks has backed the shard up since the state's last event, the shard goes to the nodes with the newest rows (`SurvivingBackups`). Erasures wait for any other node with a backup.

## Cost

It compares the clocks of different machines.

## Test

`ForgottenLayoutTest.aShardIsWhereItsBackupIs`, `aNodeWithAnOlderBackupIsWaitedFor` and `aBackupFromBeforeTheAuthoritysMovesNothing`.

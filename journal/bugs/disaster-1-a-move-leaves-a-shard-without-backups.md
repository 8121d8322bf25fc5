# A move leaves a shard without backups

## Found by

An independent tester of backup and recovery.

## How it showed

A drained shard had no backup for a day, so a total loss took all its rows.

## Cause

A new copy that caught up from the log took no backup, and the old node deleted its own at once.

## Fix

By [the rule on deletions](../proof-before-deleting.md), the old node deletes only once a remaining copy has taken one.

## Cost

A move ends one reading and one backup later.

## Test

`NodeMovesTest.aCopyIsKeptUntilItsSuccessorShowsASoundBackup`.

# A synchronous failover lost a confirmed migration

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

`attach --after` exited with 0 while the synchronous standby was cut off. After its promotion the old values showed.

## Cause

The fix of [wal-6](wal-6-dead-synchronous-standby.md) made commands commit locally too. We had thought only of lost rules, and not of a migration's data.

## Fix

Commands take the server's own setting, and raise only `off`.

## Cost

A command waits for a dead synchronous standby if apps would.

## Test

`FailoverTest.aCommandWaitsForASynchronousStandbyAsAppsDo`, which checks the setting

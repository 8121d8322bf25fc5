# A restore from before the upgrade left erasures complete

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

Ann was erased after an upgrade, and the base backup from before it was restored. Her rows were back, her certificate was served,
and there was no alert. From 0.1.0, the app read her joined rows.

## Cause

The agent reported a lost fence only if the schema was missing altogether. On an older format it logged that it was out of service,
and withdrew nothing.

## Fix

An agent that has seen the present format treats an older one as a lost fence.

## Test

`UpgradeTest.aBackupFromBeforeTheUpgradeIsAFaultThatWithdrawsConfirmations`.

## Cost

None.

## What failed

Nothing.

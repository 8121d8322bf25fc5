# A total loss forgot a split

## Found by

An independent tester of backups and recovery.

## How it showed

The restored store never served, though both halves' backups were whole.

## Cause

Splits were learnt only from spools, which were lost.

## Fix

A backup's modulus shows the split. A node opens every shard of which it has a backup, so a child that has moved is found too.

## Cost

None.

## Test

`ForgottenLayoutTest.backupsShowASplitAndWhereItsChildWent`.

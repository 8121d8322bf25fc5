# A recovery could lower the feature level

## Found by

The journal of feature levels.

## How it showed

By reading: a backup from before an upgrade brought the older level back.

## Cause

The level came from the base alone.

## Fix

Every store node, hub and agent tells the recovery its level, and the highest of all sources stands.

## Cost

None.

## Test

`ForgottenLayoutTest.aBackupOfLevelFourTakesFindingsAndTheLevelThatANodeKnows`.

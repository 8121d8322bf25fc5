# A new backup_dir hides the old backups

## Found by

An independent tester of deployments.

## How it showed

An erased subject's bytes stayed in a folder that nothing listed.

## Cause

A node did not remember its folders.

## Fix

The spool's `home.json` records them, and the node refuses to start while a former one has files.

## Cost

A change that is made together with the upgrade to 0.5.0 is not noticed.

## Test

`NodeHomeTest.itStartsOnANewBackupFolderOnlyOnceTheOldIsEmpty`.

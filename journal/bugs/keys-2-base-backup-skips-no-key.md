# A base backup that was put back skipped no key

## Found by

An independent tester of the failover fixes, before their release.

## How it showed

An app's `nextval` lifted the sequence to what the agent had seen. Ann's late write became Bob's.

## Cause

On the same timeline, only a lower sequence showed the restore.

## Fix

Each look that finds new keys raises a logged counter that only agents write. A lower count shows the restore. The rule of [keys-9](keys-9-crash-gives-keys-out-again.md) has since replaced that counter, and ended the cost below.

## Cost

One commit a second while keys are given out. A backup that lacks only the keys of the last second is still not noticed.

## Test

`FailoverTest.soIsOneAfterABaseBackupIsPutBackThoughAnImportedRowHasAHigherKey`

# An authority that knew its disks were old answered reads from them

## Found by

The developer who fixed [core9-4](core9-4-known-rollback-passes-barriers.md).

## How it showed

After `authority_rolled_back`, the lists of erasures and holds lacked what the authority had forgotten.

## Cause

The fix of core9-4 refused only a subject's look-up.

## Fix

Every read now gets 503, which names `recover`, unless it is part of the status. The check is in `Access.read`, and [the same one](../witness-before-answering.md) guards a start.

## Test

`UnnoticedOldDisksTest.noReadComesFromDisksThatAreKnownToBeOld`.

## Cost

Until the recovery, an operator can read neither erasures nor the audit trail.

## What failed

The first fix refused only reads of erasures, because the finding's own audit event and the view of the cluster need that state. Those few now ask for an unchecked read.

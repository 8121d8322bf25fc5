# An authority that knew its disks were old let an empty replica serve

## Found by

An independent tester of the core.

## How it showed

After a complete erasure, the authority was put back and audited `authority_rolled_back`. A replica then started on an empty disk, and served the erased subject's row from its primary's log. The authority's look-up said `erased: false`.

## Cause

Only nodes with a forgotten mark or fence stopped serving, and an empty node has neither. That dated from when any store could make up a mark.

## Fix

From the finding until a recovery, the authority answers each barrier with `ROLLED_BACK`, which makes the node `diverged`. It grants no lease, endorses nothing for a relay, and answers a subject's look-up with 503.

## Test

`OldAuthorityDisksTest.aReplicaOnAnEmptyDiskServesNobodyUntilTheRecovery`, and the tester's script.

## Cost

Every store stops at the finding, where nearly all did. In a cluster that 0.2.0 or earlier created, the hostile node of known-25 can now stop reads and writes too. Until some store shows its mark, the authority cannot know, and an empty node still serves.

## What failed

The first test emptied only the data folder. The replica kept its mark, and refused without the fix too.

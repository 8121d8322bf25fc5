# seal-2: a removed member's archive kept the stores open

## Found by

An independent tester of the fixes to archives and keys.

## How it showed

After a member was replaced, [oath-1](oath-1-recovery-forgets-that-the-archive-witnessed.md) showed again.

## Cause

The removed member's stale folder counted towards the half that a recovery must read.

## Fix

Only the folders of present members count.

## Cost

None.

## Test

`LostFactsTest.theArchivesMayHaveBeenTheOnlyWitnesses`.

It was seen to fail when every folder counted.

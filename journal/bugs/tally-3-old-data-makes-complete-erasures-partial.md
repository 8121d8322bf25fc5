# Data from before a split made complete erasures partial

An independent tester of recorded histories found it. An erasure completed in a split's child, and a node then started on a disk from before the split. The erasure became partial, and its certificate got 409.
No erased row was shown. It was a race, which showed in two of five runs.

## Cause

Old data makes the parent's copies answer for the child's subjects again. A copy passes over other shards' erasures and reports that a moment later, so it had yet to cover the newest ones.

## Fix

Before the parting is undone, every copy is exempted from the erasures that its store has confirmed without it. The copy with the old data is told of them at its start, and sweeps them before it serves, as after any restore.
This needs level 5.

## Cost

Such a start reads each fence that some copy of the store has yet to cover.

## Test

`SplitStateTest.andLeavesItCompleteSinceThatCopySweepsBeforeItServes`. It was seen to fail without the fix.

This fix also keeps the date of a first completion, so the mutant `split-forgets-a-parting` survived. The older safeguard still matters for an erasure that has lapsed, and that mutant now has such a test. `split-old-data-reopens-erasures` removes this fix.

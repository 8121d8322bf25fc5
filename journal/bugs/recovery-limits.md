# What a recovery still gets wrong (open)

## Found by

The developer of the new recovery, by reading, and two independent testers.

## How it showed

- After `--overrule`, a PostgreSQL store cannot take the reordered fences. It fails on `fence_pkey`, and stays closed until it is detached and attached again. A tester showed this twice.
- If a deposed leader's disk is the only one that survives, its last erasures are applied, though Raft may have discarded them.
- Pauses and retirements come from the latest source alone. A tester saw a pause lost. The runbook says to repeat them.

## Cause

A fence's position is the key of PostgreSQL's table, and other tables hold it too. Nothing on one disk shows that a later leader
replaced its tail, and leaving the tail out could lose an acknowledged erasure. Pauses and retirements are not merged.

## Fix

None. There was no time to renumber the table or to merge the controls.

## Test

`OpenBugsTest.fencesCanBeInstalledAgainInAnotherOrder` and `RebuildTest.aDeposedLeadersErasureIsLeftOutThoughItsDiskAloneSurvives`
are expected to fail. The lost pause has no test.

## Cost

None.

## What failed

Nothing was built.

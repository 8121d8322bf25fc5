# A member of pg_read_all_data could read erased keys

## Found by

An independent tester of the connectors. Only the find's headline survived, so the case below is a reconstruction.

## How it showed

The role read an erased subject's join key from `cenotaph.hint`.

## Cause

Cenotaph's tables and views were guarded by grants alone, and that role needs none.

## Fix

The tables with keys, the secret and the link's password have row-level security with no policy. The views that policies join are empty for a role
that could name them, whose queries take the slow path.

That left the list of erased ids, since policies read the fences with the caller's rights. A policy now hides every fence from that role, and so do the other tables and views that have ids.
A table's policy takes its fast path only if it can see a row of the padding. Otherwise an empty list would show every erased row.

## Test

`AroundTheFenceTest.aRoleThatMayReadAllDataReadsNoErasedRow`, which reads every table and view of Cenotaph's.
`aRoleThatMayReadAllDataCannotListErasedIds` was expected to fail until the second fix.

## Cost

Each query through a join tests the role once. Every statement makes one more index look-up for each subject column that its policies read.
Such a role's rows are judged one by one: counting 100,000 took 1,360 ms in place of 91 ms, in one run on a busy machine.

## What failed

Nothing that was recorded.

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

## Test

`AroundTheFenceTest.aRoleThatMayReadAllDataReadsNoErasedRow`, which reads every table and view of Cenotaph's.

## Cost

Each query through a join tests the role once. Such a role can still list erased ids, since policies read those with the caller's rights.

## What failed

Nothing that was recorded.

## Still open

The list of erased ids. `OpenKeyBugsTest.aRoleThatMayReadAllDataCannotListErasedIds` is expected to fail. No fix was tried.

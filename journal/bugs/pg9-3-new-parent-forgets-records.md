# Partitioning a table forgot its rows' owners, anonymized rows and erased keys

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

A table became the first partition of a new parent, which was attached in its place. An order that a key had cut loose then outlasted its owner's erasure. A stale refill of an anonymized order, and a note under it, were stored.

## Cause

Those records are hashed with the table's id, and the parent got a new one.

## Fix

The parent takes over its partition's id and earlier rule, as a restored table does (`NewParents`). It can take only one. If a second partition has records too, `attach` refuses until that one is detached or the parent is accepted.

## Test

`RefiledKeysTest.aNewParentKeepsItsPartitionsOwnersMarksAndErasedKeys` and `oneOverTwoTablesThatBothHaveRecordsIsRefused`.

## Cost

That attach reads the recorded keys once for each such partition.

## What failed

Nothing else was tried.

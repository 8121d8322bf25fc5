# An archived partition brought back rows under an erased subject's former key

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

Alice changed her address. The partition with her old mail was archived, she was erased, and it was attached again. The app read the mail, and the erasure stayed complete.

## Cause

The key led to no row at her sweep, so it was not recorded. A restored table was searched for ownerless rows, but a partition that arrived was not.

## Fix

The agent searches each partition that arrives after any erasure. Ownerless rows in it are a fault, which turns erasures partial until they are deleted or the table is accepted (`LeftBehind`).

## Test

`StrandedKeysTest.aPartitionThatBringsItBackAfterHerErasureIsAFault`, which failed before, and `oneWhoseRowsHaveOwnersIsNot`.

## Cost

The agent reads such a partition once for each join that has no foreign key, and sweeps wait meanwhile. Not measured.

## What failed

Hiding the rows, as after a subscriber's first copy, was rejected on paper. One stray row in a load would then hide every ownerless row of the table, and fail apps that insert a row before its owner's.

## What was left open in 0.3.0

The rows show while the fault stands, so the tester's script still fails. The first test marks that as expected to fail.

## Ended in 0.4.0

The rows of a partition that returns still carry their erased owner. The sections above describe the connector before [owners were stored on
the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `LoadedPartitionsTest.anArchivedPartitionBringsNoErasedRowIntoViewUnderAnyKey`.

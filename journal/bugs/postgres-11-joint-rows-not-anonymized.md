# A row that was shared through a join was never anonymized

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

One holder of a joint account was erased. Its statements kept her name under a complete erasure.

## Cause

The sweep acted only on a link whose every claim was dead.

## Fix

The sweep records keys that the subject shared with a live one (`Shares`), and anonymizes the rows that were written under them before the erasure.
Kept ones follow when they fall due.

## Test

`DeadClaimsTest.rowsThatAreSharedThroughAJoinAreAnonymized` and `thoseThatAreKeptFollowWhenTheyFallDueAndLaterOnesNever`. The model of
`RandomSchemaTest` has the same rule.

## Cost

Such a table gains `cenotaph_since`.

## What failed

The first fix took only the claims of rows that still stood. A parent with stamps has its claim from the recorded key instead, so its children were
missed. Seed 200 of `RandomSchemaTest` found that, and now always runs.

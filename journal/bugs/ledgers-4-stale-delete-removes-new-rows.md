# A stale delete removed a reopened subject's rows

## Found by

An independent tester of PostgreSQL.

## How it showed

A job from before the erasure deleted the card that the reopened customer had added.

## Cause

A delete was judged only if its transaction had carried a generation.

## Fix

A delete is judged as an update is, unless a foreign key makes it. An app must now call `carry` or `carry_each_row` to delete a reopened subject's rows.

## Cost

Only what the fix says.

## Test

`UnlinkedRowsTest.aDeleteCarriesAGenerationAsAnUpdateDoesUnlessAForeignKeyMakesIt`

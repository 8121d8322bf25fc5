# A renamed join kept a row's old owner, and dropping a partition's namesake locked its table

## Found by

An independent tester who tried to break [the fixes of nulled joins](pg4-1-nulled-joins.md) and [dropped
partitions](pg4-2-dropped-partition-unnoted.md). Those fixes caused both.

## How it showed

A note was cut loose from Alice's order, its join column was renamed, and it was joined to Bob's. It stayed in her export, and
outlasted his erasure. Dropping a temporary table with a partition's name waited for that partition's readers, and later ones queued
behind it.

## Cause

A join's added column was known by the join's column names, so the renamed join got a second one and nothing cleared the first. The
event trigger matched names without their schemas.

## Fix

`attach` [follows renamed columns](pg5-3-renamed-columns.md). The event trigger compares the schema where the statement gives one, and otherwise resolves
the name by the caller's search path, which a second event trigger notes.

## Test

`LostParentsTest.thoughItsJoinColumnHasBeenRenamed`, `droppingANamesakeWaitsForNoReaderOfThePartition` and `norDoesOneThatTheSearchPathSelects`.

## Cost

One more event trigger on `ALTER TABLE` and `DROP TABLE`.

## What failed

The first fix went by a join's place in the file, and passed over only the names of temporary tables. Tests showed that each left a case open.

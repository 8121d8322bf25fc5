# A merge of two ids left rows at a generation that the new id never had

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

`attach --after` gave a reopened subject's rows to another id. They vanished, outlasted that id's erasure, and showed at its reopening.

## Cause

No judge runs with the fence off, so the rows kept generation 3.

## Fix

`ChangedIds` follows the statements with a trigger. A live row takes its new id's present generation, and stamps that no join leads to
follow too. A row that would be left above its subject's generation is refused.

## Cost

A trigger runs for each row that such statements update.

## Test

`ChangedIdsTest.aReopenedSubjectsRowsTakeTheGenerationOfTheirNewId`.

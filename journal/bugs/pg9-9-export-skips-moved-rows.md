# An export left out rows that changed partition during it

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

While an app moved a subject's 3,000 rows between partitions, 19 of 20 exports answered 200 and lacked some.

## Cause

`RowReader` paged through one partition after another by key, with a new snapshot for each page.

## Fix

It reads all partitions of a table from one held copy, if the subject has at most 50,000 rows in them.

## Test

`MovingRowsExportTest.everyRowIsListed`. The tester's script passes unchanged.

## Cost

The server counts and copies those rows for the first page. Such an export fails if its agent is replaced meanwhile, and gives shared rows as they were when the copy was made.

## What was left open in 0.3.0

A larger subject is paged by key as before, and so is a table with no partitions, where an update of the primary key moves a row. `evenOfASubjectWithTooManyToCopy` is expected to fail.
A copy of any size could outlast the call for its page, and such a subject could then never be exported. The limit is an estimate. A snapshot that stays open between pages needs a connection for each export, and was not tried.

## Ended in 0.4.0

An export reads one snapshot, through a cursor that the server holds. The sections above describe the connector before [owners were stored
on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `MovingRowsExportTest.evenOfASubjectWithTooManyToCopyAtOnce`.

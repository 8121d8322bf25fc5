# A NUL in a `json` column stopped an export and a sweep

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

The export got 503, and an erasure with `blank` stayed partial.

## Cause

Whole rows went through `to_jsonb`, which refuses some valid `json`. So did every slow update of a partitioned table, and each
that stated a generation.

## Fix

Each of those reads only the columns that it needs. An export falls back to `to_json` for a row that `jsonb` cannot hold.

## Cost

Exporting a table with a `json` column, or a type of the team's, takes a subtransaction for each row.

## Test

`OutcomesTest.aNulInAJsonColumnStopsNoExportAndNoSweep`

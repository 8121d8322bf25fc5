# A semicolon in a comment let DROP TABLE destroy kept rows

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

The second table of the statement was dropped with its kept row.

## Cause

The guard parsed the statement, and let through whatever it had not found there.

## Fix

The text now only chooses which tables to read. Every other guarded table is taken to have kept rows. Reading them all was rejected, since
apps drop temporary tables all the time.

## Cost

A drop that never spells its table's name is refused after any erasure.

## Test

`DriftTest.noSpellingOfADropDestroysKeptRows`.

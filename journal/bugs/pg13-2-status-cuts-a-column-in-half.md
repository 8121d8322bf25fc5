# An erasure's status cuts the name of a column to accept in half

## Found by

The tester of [pg13-1](pg13-1-listed-index-stalls-its-erasure.md).

## How it showed

A trigger cleared `email_ok` if `lower(email)` had changed, and set `updated_at`. The status and the alert ended in `"accept" for public.lowerne_bills.updated_at and public.lowe`. Only the logs had the rest.

## Cause

A receipt keeps 200 characters of an error. That leaves 47 for the names.

## Fix

Each column that [the rule for triggers](../postgres-trigger-rule.md) finds is a fault of its own, which `doctor` lists. A sweep's own refusal names the columns that fit and counts the rest, and the server's log has them all.

## Test

`CopiedValuesTest.anErasuresStatusNamesWholeColumnsAndCountsTheRest`

## What was tried before

Naming only the columns that fit whole passed its test, but took the full list out of the log, so it was dropped. A higher limit was not tried: a receipt can have 10,000 reports, and is one entry of the authority's log.

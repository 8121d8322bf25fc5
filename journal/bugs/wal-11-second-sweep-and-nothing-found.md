# A certificate said `nothing_found` after the agent had swept a row

## Found by

An independent tester of PostgreSQL failovers.

## How it showed

A promotion lost the app's own delete and the sweep. The second sweep removed the row, and the count stayed an exact 0.

## Cause

Rows that come back after a confirmation were not reported, so that none is counted twice.

## Fix

They are reported in a field of their own. If they outnumber the count, it is no longer exact, and supports no `nothing_found`.

## Cost

It needs feature level 5. It applies to every kind of store.

## Test

`ReturnedRowsTest` and `StandingTest.aCountIsNotExactOnceMoreRowsHaveComeBackThanItHas`

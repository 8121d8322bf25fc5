# `SET DEFAULT` handed a subject's rows to a placeholder, and her erasure missed them

## Found by

An independent tester of the PostgreSQL connector, by reading.

## How it showed

In a test on a real server, a table whose subject or join column had `ON DELETE SET DEFAULT` and a default was attached with no fault. Deleting a customer gives her rows to the default's owner.

## Cause

Only a column that became null counted as cut loose.

## Fix

Such a key is a fault, so no erasure completes beside it, until it has another action or the table is accepted.

## Test

`NulledJoinsTest.aKeyThatHandsRowsToAPlaceholderIsAFault`.

## Cost

One more catalogue query at each survey. The fault ends with the key, and the team must give back the rows that it has moved, since they look like the placeholder's own.

## What failed

Keeping the first owner as a co-owner, as for null, was not built: the row would then stay for the placeholder, who is never erased.

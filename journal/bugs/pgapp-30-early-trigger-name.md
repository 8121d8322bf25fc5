# A history trigger whose name had a capital made deletes fail

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

A live customer's delete got `CE005`.

## Cause

Triggers fire by name, and `"OrderHistory"` came before the one that notes a deleted parent's owners.

## Fix

That trigger's name now starts with `!`.

## Cost

None.

## What else was considered

A `BEFORE` trigger would have to keep the owners of every row of the statement.

## Test

`OrdinaryAppsTest.aHistoryTriggerMayHaveANameWithACapital`

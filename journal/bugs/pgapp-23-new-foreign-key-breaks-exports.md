# A new foreign key from a kept table broke every export

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Exports got 503, because `still_kept_1` did not exist.

## Cause

The export went by today's foreign keys, and called a function that was made by those at the attach.

## Fix

The export has that condition in its own query. The agent also makes a fence anew when a migration has outdated it.

## Cost

None.

## Test

`OrdinaryAppsTest.aNewForeignKeyFromAKeptTableBreaksNoExport`

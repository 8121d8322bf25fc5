# Renaming a table stopped writes to another

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

After `addresses` was renamed, sign-ups got `42P01` until someone attached.

## Cause

The fence's functions name tables and columns as text.

## Fix

Each such name has a mark with its table's number, and the event trigger makes those functions again. The judge reads an
`anonymize` column only for a marked row.

## Cost

A renamed column of a rule still fails the writes that need it, until the attach that the fault asks for.

## What else was considered

A view of each table would follow its name, but `DROP TABLE` would then need `CASCADE`.

## Test

`OrdinaryAppsTest.aRenamedTableStopsNoWrite`

# Two sound inserts got `42P10`

## Found by

An independent tester of the fixes, before their release.

## How it showed

One copied rows by `SELECT DISTINCT *`. The other listed its columns, in one query string with an insert that did not.

## Cause

The pattern of [pgapp-27](pgapp-27-positional-insert.md) knew no `DISTINCT`, and reads the whole string.

## Fix

It allows `DISTINCT`, and any text that names one of the fence's columns.

## Cost

A positional insert in such a string is not caught.

## Test

`OrdinaryAppsTest.anInsertWithNoColumnListLosesNoValueOfANewColumn`

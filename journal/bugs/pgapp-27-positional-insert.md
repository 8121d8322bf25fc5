# An insert with no column list lost a new column's value

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

After `ADD COLUMN`, a quantity of 1 went into `cenotaph_generation`, and the default was stored.

## Cause

A new column comes after the fence's.

## Fix

An insert that gives one of the fence's columns a value is refused with `42P10`, if the table has a later column and the statement
lists none. The row is the same as one that states its generation, so only the text can show it.

## Cost

An app's insert of every column by position is refused too. A null, a role with `BYPASSRLS`, and SQL's `EXECUTE` are not caught.

## What else was considered

A first column of a type that nothing casts to would need no text. But no column can be put ahead of those that attached tables
have.

## Test

`OrdinaryAppsTest.anInsertWithNoColumnListLosesNoValueOfANewColumn`

# A query with the aliases `fk` and `pk` showed erased rows to the tables' owner

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

A function's report returned Ann's name and kept passport.

## Cause

The policy knew the server's validation of a foreign key only by a loose match of its text.

## Fix

It also requires the mark that the event triggers set while a statement alters a table. The match is of the server's own quoting
now.

## Cost

None.

## Test

`HiddenValuesTest.aQueryOfTheOwnersDoesNotPassForTheCheckOfAForeignKey`

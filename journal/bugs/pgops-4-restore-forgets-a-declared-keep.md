# A restore brought back a declared table's older rule unnoticed

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

A table's comment gained a `keep` after the backup. The restored database opened, and the sweep deleted the kept rows.

## Cause

The agent compared a hash of the file's rules, and the file does not list declared tables.

## Fix

`KnownRules` also hashes the rules in force.

## Cost

A restore from before a table was declared stays closed until `attach`.

## Test

`GoingBackTest.aDeclaredTablesOlderRuleIsAFault`.

# A change to a join column forgot erased keys, or could not be made

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-10 and 19, and conn-8, from an independent tester of the connectors.

## How it showed

After a change from `text` to `citext`, or a rename, kept rows showed again and late writes were accepted. The manual's change from `integer` to
`bigint` failed.

## Cause

A key's hash covers its column's name and case folding, and only the present form was looked up. The planned script had the old types in its
functions' signatures.

## Fix

Attach keeps the forms in which keys were recorded and the names that columns had (`KeyForm`, `KeyHistory`), and look-ups try each. A column whose
type no longer matches its fence is a fault. Functions take the widest integer.

## Test

`KeyReuseTest.recordedKeysOutlastAChangeToTheirColumn` and `aFenceThatWasPlannedForOtherTypesIsAFault`, and
`SchemaTest.aPlanStillFitsOnceAJoinColumnIsWidened`.

## Cost

One more hash for each earlier form, in the slow path of such a join.

## What failed

Nothing that was recorded.

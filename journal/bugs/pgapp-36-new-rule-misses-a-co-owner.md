# A new `owned` or `anonymize` column kept an erased co-owner's values

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Ann's name stayed in a joint account and its entries, under a complete erasure.

## Cause

`attach` looked only at rows with a null link, and only for `owned`.

## Fix

It refuses while any row that may have lost an owner has a value in a new column. Under a shared parent, that is every row.

## Cost

After any erasure, the team must clear those values or vouch for the table in `accept`.

## Test

`WiderRulesTest.aFirstAnonymizeLeavesNoErasedCoOwnersValues` and `norDoesANewOwnedColumnUnderASharedParent`

# `NOT NULL ... NOT VALID` hid rows from sweeps, counts and exports

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

On version 18, a row whose subject column had been nulled was left by a complete erasure.

## Cause

The stamp was not searched if the catalogue called the column `NOT NULL`.

## Fix

The stamp is always searched.

## Cost

One more probe of an index that is usually empty.

## Test

`OutcomesTest.aRowWithANulledLinkIsSweptThoughItsColumnIsNowNotNull`

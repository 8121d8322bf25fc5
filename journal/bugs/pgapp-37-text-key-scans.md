# A text column that joined an integer key scanned the parent at each insert

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

Twenty inserts read 6,000,000 rows.

## Cause

The key was cast to text, which its index cannot serve.

## Fix

The text is also read as the key's type, if it is spelt as an integer or a UUID.

## Cost

A regular expression for each look-up.

## Test

`OrdinaryAppsTest.aTextColumnFindsAnIntegerKeyByItsIndex`

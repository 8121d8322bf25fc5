# A late write under a swept key had no audit event, or one that named nobody

## Found by

A review of the caveats in the manual of release 0.4.0.

## How it showed

It got the foreign key's `23503` with no event, or `CE005` for `(unknown)`. So did a refill of an anonymized row. Release 0.3.0
named the subject, and the tests had been changed to accept less.

## Cause

Stamps replaced the history of keys, and a swept row has no stamp.

## Fix

A sweep records a digest of each key that it takes away, with its owner, in `cenotaph.swept_key`. The record decides no row's
owner. It only names a refusal, which two triggers raise ahead of the foreign key's check. The tests have their old assertions
back.

## Cost

A row for each swept parent's key and each cleared row, kept for good. The agent's role and superusers can test a guess of an
address against it, and tell whose an anonymized row was, as in 0.3.0.

Keys that 0.4.0 swept are not on record. Nor is the key of a parent that the app had deleted itself, unless a swept row was still
under that address. That write would fail with no erasure too.

## What else was considered

Recording each parent that an app deletes would keep a row for every cart of every live customer.

## Test

`SweptKeysTest`, `JoinedRowsTest.aLateWriteIsRefusedAndAuditedBeforeAndAfterTheLinkHasGone` and `BooksTest`

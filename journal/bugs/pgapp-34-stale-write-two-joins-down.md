# pgapp-34: two joins from the subject, a stale write becomes the reopened subject's

## Who found it

An independent tester of the PostgreSQL connector.

## What was seen

Under keys such as `(customer_id, loan, n)`, a reminder from before an erasure was stored as the reopened customer's.

## Cause

`LinkKinds.reuse` looked for the subject's id only in the parent's own subject columns, and so took the key for one that is never used again.

## Fix

It follows the chain of joins, so a key that has the subject's id defaults to `"reused": "trust"` at any depth.

## Cost

The default changes for such links at the next attach.

## Test

`DeadGenerationsTest.aKeyThatHasTheSubjectsIdIsReusedAtAnyDepth`.

# Attach and the doctor missed four of the team's objects

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-16 and 29, field-1 from a tester who used the product on other schemas, and
known-31.

## How it showed

- postgres-16: a superuser's function read erased rows through another function or a view, with no fault.
- postgres-29: after attach, a restrictive policy hid live rows from the table's owner.
- field-1: a unique index on an expression allowed one anonymized row, and blocked the second erasure.
- known-31: an unlisted second foreign key to a subject blocked that subject's erasure, with no warning.

## Cause

The checks looked only at a function's own text, and at plain indexes. PostgreSQL cannot exempt an owner from one policy and not another.

## Fix

The fault follows calls and views. Attach refuses such a policy, and tries such an index on sample rows. The doctor names the key.

## Test

`AroundTheFenceTest`.

## Cost

A restrictive policy that is added after attach binds the owner too, and only the doctor says so.

## What failed

Nothing that was recorded.

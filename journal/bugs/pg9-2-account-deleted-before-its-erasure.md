# Late writes were stored if the app had deleted the account before its erasure

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

The app deleted Alice and her joined rows, and then erased her. A job's later inserts under her id and her address were stored and read, even after `cenotaph.carry('alice', 1)`. So was one under an erased address
that she had used again after a reopening, and then left.

## Cause

A key that leads to no row was nobody's once its holder had left it, so the sweep recorded none of hers. The judge admitted every row with no claim.

## Fix

The judge refuses a newly keyed row with no claim in three cases: its key is an erased subject's id, its transaction has carried an old generation, or its key was once an erased subject's (`admit_ownerless`).
An id stays its holder's though it has no rows.

The sweep records the keys of a subject whose account the app has deleted (`DeletedAccounts`). An account is a row of a table with a unique subject column.

## Test

`DeletedAccountsTest`, of which five cases failed before.

## Cost

A few more look-ups for each row with no owner, and one for each table of accounts when an erased subject has left a key. Not measured. A stranger's ownerless row under such a key is refused, as under any erased key.

## What failed

Recording every key that a subject had left was rejected on paper, since it brings back [conn2-6](conn2-6-former-holders.md): a phone number that she gave up would refuse its next user's rows.

## What was left open in 0.3.0

The agent forgets a key with no rows ten minutes after it was left. If the erasure comes later, a write under a key other than the id is stored unless it carries its generation, and `evenLongBefore` is expected to fail.
Keeping those keys until an erasure comes would keep every deleted account's address for good. A row that comes under such a key between the deletion and the erasure is nobody's too.

## Ended in 0.4.0

A write whose key leads nowhere is refused with `CE005`, however long ago the account was deleted. The sections above describe the connector
before [owners were stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `LateWritesTest.theyAreRefusedThoughTheAppDeletedTheAccountFirst`.

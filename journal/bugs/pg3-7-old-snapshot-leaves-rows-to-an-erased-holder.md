# A live customer's rows went to an erased co-holder

## Found by

An independent tester of the PostgreSQL connector.

## How it showed

Ann and Bob shared a number. Ann changed hers in a `REPEATABLE READ` transaction that began before Bob's erasure. The calls under
the number vanished, and the patrol deleted them.

## Cause

Her snapshot showed Bob as live, so she left the key to him.

## Fix

A snapshot that is older than the fences leaves a key to nobody, and records the newest fence's position, which it asks for on the
second connection.

## Test

`FormerHoldersTest.butItIsIfTheOtherHolderHadBeenErasedBefore`, at that level.

## Cost

Leaving a key in an old snapshot briefly opens the second connection, as its writes already did.

## What failed

My fix of [pg3-1](pg3-1-former-holder-beside-a-live-one.md) had taken the position from the snapshot, which would have voided her
claim in another way.

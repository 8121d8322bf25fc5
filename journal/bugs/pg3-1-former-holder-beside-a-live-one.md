# A former holder kept a key beside its present one

## Found by

An independent tester of the PostgreSQL connector, in the fixes of [known-2](known-2-rows-that-lost-their-parent.md) and
[conn2-6](conn2-6-former-holders.md).

## How it showed

Ann left a phone number while another transaction had updated Bob's row with that number, or was taking it. Bob's later rows were in
Ann's export, and outlasted his complete erasure.

## Cause

The leaver decided whether anyone still held the key, and cannot see what other transactions are doing. Nothing looked again for ten
minutes.

## Fix

Readers decide. An entry does not count while the key is in the row of someone who was live when it was left (`KeyHolders.taken`).
For that it records the newest fence. Whatever then removes that row, whether its owner or a sweep, first deletes the entry.

## Test

`FormerHoldersTest.aKeyIsNotTheirsBesideSomeoneWhoKeptOrTookItMeanwhile`, and `butItIsIfTheOtherHolderHadBeenErasedBefore` for the
opposite mistake.

## Cost

A row under a left key costs one more look at the parent, and a parent's delete one more index probe. Not measured.

## What failed

A lock on each key would order the two writers, but a batch would fill the server's lock table. Voiding the entry beside any row at
all would have taken a live leaver's rows along with a co-holder who had been erased before.

# Lifting one operator's hold ended another's

## Found by

An independent tester of requests, holds and files.

## How it showed

Two operators placed a hold with the same reason. One lifted hers, and the subject was erased.

## Cause

`HoldLedger.place` returned any hold with an equal reason and expiry. That dated from before calls had idempotency keys.

## Fix

Every call places its own hold. A recovery tells holds apart by subject, reason, author and time, so a hold that would share its time with another is dated a millisecond later.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did. A caller who repeats a hold with no key now has two to lift.

## What was rejected or went wrong

Three tests relied on the merging, and one asserted it.

## Test

`BrakesTest.eachCallPlacesAHoldOfItsOwn`, `RecoveredBrakesTest.likeHoldsOfOneInstantAreAllKept`

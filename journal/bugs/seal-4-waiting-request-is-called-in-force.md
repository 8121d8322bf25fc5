# seal-4: an unconfirmed request that waits sounded like an erasure

## Found by

An independent tester of the fixes to archives and keys.

## How it showed

It got "The change is in force", while its subject was still served.

## Cause

The fix of [oath-3](oath-3-waiting-request-has-no-witness.md) used the message for erasures.

## Fix

The answer says that the request must wait, and is saved but not confirmed. The first fix kept the words "in force", and the tester's script still failed.

## Cost

None.

## Test

`WitnessesTest.norIsARequestThatWaitsCalledSaved`.

It was seen to fail with the message for an ordinary change, and with the words "in force".

# vendor-2: one member's fast clock ended a sharer's grace period

## Found by

An independent tester of the fix of helm-2.

## How it showed

A hold was lifted under a grace period of 30 minutes, and one member of three then ran an hour fast. The vendor erased the subject, who shared an address with an erased one, after 45 s.

## Cause

The new wait compared the times of two commands, each of which is one member's.

## Fix

A receipt that names sharers takes effect at a time that a majority's clocks have reached. A lifted hold ends no earlier than the majority's time.

## Cost

Such a receipt takes one more round trip among the members.

## Wrong guesses

Dating only the receipt by the majority left the other end: a slow clock at the lift then ended the period at once.

## Test

`BrakeClocksTest.aSharerIsShieldedAfterAHoldByTheMajoritysTime` and `oneSlowClockAtTheLiftDoesNotShortenThat`. Each was seen to fail without its half of the fix.

# A held request lost its grace period when the policy was loosened

## Found by

An independent tester of requests, holds and files.

## How it showed

Lifting the hold erased the subject at once.

## Cause

The new grace period came from the policy in force alone.

## Fix

A request saves its grace period, and gets the longer of the two. For an older request it is read from the batch.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did.

## Test

`BrakesTest.aHeldRequestKeepsItsGracePeriodWhenThePolicyIsLoosened`

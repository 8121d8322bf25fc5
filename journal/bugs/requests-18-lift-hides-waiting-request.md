# `hold lift` did not warn of a request that was still in its batch

## Found by

An independent tester of requests, holds and files.

## How it showed

Its question mentioned no request.

## Cause

That of [desk-1](desk-1-lift-dialog-hides-request.md).

## Fix

The same.

## Cost

Nothing more.

## Test

`ConsoleBrakesTest.liftingAHoldWarnsOfARequestThatIsStillInItsBatch`

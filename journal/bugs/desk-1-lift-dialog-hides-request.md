# The dialog for lifting a hold said that no request waited

## Found by

An independent tester of the web console.

## How it showed

The subject was erased two seconds after the lift.

## Cause

It looked only for requests in the state `held`, and this one was `waiting` in its batch.

## Fix

`GET /v1/holds/ID` says what a lift would do, and the console and the command line show those words. Both ask again after the confirmation, and do nothing if the answer has changed. A batch also counts its waiting subjects who are held.

## Cost

One more call before a lift.

## Test

`ConsoleBrakesTest.liftingAHoldWarnsOfARequestThatIsStillInItsBatch`

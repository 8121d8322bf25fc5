# One callback that threw left other writes without an outcome

## Found by

An independent tester of the clients and engines.

## How it showed

A callback threw an `Error`, and 399 of 500 other callbacks never ran.

## Cause

Only `RuntimeException` was caught, after the writes had left the client's tables.

## Fix

Any `Throwable` is caught and logged.

## Test

`WritesTest.aCallbackThatThrowsAnErrorCostsNoOtherWriteItsOutcome`.

## Cost

None.

# apps-7: an ack names the old shard after a split and a move

## Who found it

An independent tester of the libraries for apps.

## What was seen

Python's `ack` was `Unavailable` after its whole timeout.

## Cause

The path was made once, from the old table, and was then sent to the new owner. TypeScript did the same.

## Fix

Each round makes the request afresh.

## Cost

None.

## Test

The case "an ack names the shard that has the subject after a split" of `sdk/client-cases.json`, which both libraries run.

# Writes in the gate were never answered when a connector reopened its store

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

After six restarts of its store, the example connector had 100 threads waiting for ever, and answered other writes with 429.

## Cause

Closing a participant stopped its loops with requests inside.

## Fix

Once the loops have stopped, the gate turns away every write that waits for a barrier or for its audit event, fails every waiting read, and does the same to latecomers.

## Test

`HandOverTest.everyRequestInAGateThatClosesHasOneAnswer`.

## Cost

A write that is turned away so may still have an audit event.

# The client's resent writes are stored twice by a 0.1.0 node (open)

## Found by

The developers, who had put it in the upgrade steps.

## How it showed

Today's client sent 200,000 jobs to a 0.1.0 queue, whose node was killed and restarted meanwhile. All were accepted, and it held 200,064.
The other half, that the 0.1.0 client calls writes `Invalid` during a takeover, was not tried.

## Cause

A 0.1.0 node ignores the sender's name and numbers, and the client cannot tell that it does.

## Fix

None. There was no time to build one.

## Test

`WritesTest.aWriteThatMayBeStoredIsNotSentAgainToANodeThatKeepsRepeats` is expected to fail. The other half has no test.

## Cost

None.

## What failed

A node could say that it drops repeats, in the headers of a write stream. Nodes of 0.2.0 drop them and say nothing, so their restarts would give unknown outcomes, and each resend would wait a round trip.
I found no call that tells the two releases apart without writing.

# brk3-2: Redis audited no refusal once the agent had lacked `HSET` for a moment

## Found by

An independent tester of this round's fixes.

## How it showed

The agent's user lost `HSET` for two seconds, while one write was refused. Every later refusal was `Invalid` with a Lua error, and none
was audited, even after a restart of Redis and the agent.

## Cause

The script that forgets a shipped event deletes it and then counts it, and Redis does not undo a script that fails half way. The agent
stopped at the gap for good, and the app's script failed on it.

## Fix

The agent takes a gap at the head of the queue for shipped events, which also mends a queue that is already jammed. The app's script allows for one.

## Test

`FenceTest.refusalsAreShippedAgainAfterTheAgentFailedHalfWayThroughForgettingOne`.

## Cost

One more `HGET` for each look at a queue that is not empty. While a gap lasts, an app waits its full time for an agent that is down.

## What failed

Counting before deleting was rejected on paper: a failure would then leave the event, with its subject's id, in Redis for good.

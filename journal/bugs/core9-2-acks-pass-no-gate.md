# A revoked token finished jobs

## Found by

An independent tester of the core.

## How it showed

A queue node was cut off from the authority, and a worker's token was revoked. Its listing got 503, but its ack got 200 and the job was gone. A retired store confirmed acks too.

## Cause

An ack adds no row, so it was logged with no barrier. But the barrier is also what brings revocations and retirements.

## Fix

Both APIs take an ack through the gate as a read, and then check its token again (`Acker`).

## Test

`AckerTest`, and the tester's script.

## Cost

An ack waits for what a take does: a barrier and, with three copies, a follower's confirmation. Over HTTP with no shard, it does so at each shard that it tries. Not measured. While the authority is away acks fail, and workers repeat them.

## What failed

Nothing else was built. Checking the token before the answer, as reads do, would be too late, since the job is gone by then.

# libs-9: `take` waits at a dead shard

## Who found it

An independent tester of the libraries for services.

## What was seen

With one of two shards down, every second `take` was `Unavailable` after its whole timeout.

## Cause

The first shard got the whole timeout.

## Fix

Each round asks every shard once.

## Cost

After a silent shard, the next `take` reads the shard table again.

## What failed

The tester proposed to throw only if no shard answers. That would call a queue empty while a silent shard has jobs, so the call goes on until its timeout.

## Test

The case "a take passes a shard that is down" of `sdk/client-cases.json`, which both libraries run. Another case has the empty queue.

# Deletes stalled a queue for minutes

## Found by

An independent tester of guards and stress.

## How it showed

A subject had finished 300,000 jobs. After 5,000 deletes for it, the shard answered nobody for over 440 s, and again after a
restart.

## Cause

Each delete read the subject's index from the start, over one RocksDB tombstone for each finished job. The position was remembered
only if 1,024 jobs were live.

## Fix

`JobKeys` always remembers how far it has read, up to the newest change that the table has, and adds later jobs to a small last
chunk. Seeking from the queue's floor was not enough, since one old job holds the floor down.

## Test

`QueueEngineTest.deletesPassASubjectsFinishedJobsOnlyOnce`.

## Cost

A cache entry for each of up to 32,768 small subjects that have had a get or delete.

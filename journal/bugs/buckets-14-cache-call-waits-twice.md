# buckets-14: a call to the Redis cache waits 20 s

## Who found it

An independent tester of buckets and the Redis connector.

## What was seen

With the agent dead, two calls waited 10.1 and 19.6 s, where 10 s is promised.

## Cause

A call began its 10 s only once the barrier before it had given up.

## Fix

The time counts from when the first caller of a barrier arrives.

## Cost

A call that joins a barrier later may be refused before its own 10 s have passed.

## Test

`BarrierTest.aCallThatQueuesBehindAnotherGivesUpTenSecondsAfterItCame`.

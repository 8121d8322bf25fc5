# Many valid counts killed a store node

## Found by

An independent tester of guards and stress.

## How it showed

24,000 `CountEach` calls of 1,000 short ids ran a node with 642 MiB out of memory.

## Cause

Requests of up to 8 KiB were not charged, though one takes about 52 KB once parsed.

## Fix

A request of over 1 KiB is charged, by its length and by the entries in its lists.

## Test

`RpcLimitsTest.aShortRequestIsChargedForItsEntries`.

## Cost

Acks of over about 100 jobs now take the pool's lock. Not measured.

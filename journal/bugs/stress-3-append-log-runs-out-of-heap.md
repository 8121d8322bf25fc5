# stress-3: an append log of two million subjects runs out of heap

## Who found it

An independent tester of heavy but legal use.

## What was seen

With 256 or 512 MiB of heap, the node ended with `OutOfMemoryError`, and could then fail at each start.

## Cause

A segment's index stayed in memory for 2,097,152 rows, whatever the heap.

## Fix

A segment is also sealed when its index reaches its share of an eighth of the heap. A purge joins segments only if the result would fit too.

## Cost

A small heap gives more segments, and a look-up consults the filter of each. A node that 0.4.0 has already filled needs a larger heap for one start, and for purges of its old segments.

## What failed

The first version forgot that a purge joins small segments, which would have built the same large index again.

## Test

`AppendLogEngineTest.aSegmentIsSealedWhenItsIndexHasItsShareOfTheHeap`.

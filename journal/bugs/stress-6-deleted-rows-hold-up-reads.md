# stress-6: counting deleted rows holds up other reads

## Who found it

An independent tester of heavy but legal use.

## What was seen

While 60 callers counted a subject whose million rows were deleted, another subject's read waited 28 s.

## Cause

RocksDB passes deleted entries inside one seek, so the count never used up its step and stayed on a shared thread.

## Fix

Counts and listings first read with a bound on skipped entries. If they reach it, they become long reads.

## Cost

Each such read makes its own options, and one that reaches the bound begins again. A sweep still passes deleted entries on the engine loop, once for each erasure.

## Test

`KeyValueEngineTest.aReadAmongManyDeletedRowsLeavesTheSharedThreads`.

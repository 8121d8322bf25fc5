# stress-5: prefix searches hold up short reads

## Who found it

An independent tester of heavy but legal use.

## What was seen

Beside 24 callers that searched for prefixes, another subject's read by key waited up to 19 s.

## Cause

A search paid only for its matches. Lucene's walk over a prefix's terms came first, on a shared thread, as could a wait for the indexer.

## Fix

A query with a prefix is a long read from its start, and so is any query that must wait for the indexer.

## Cost

A cheap prefix search queues with the long reads.

## Test

`SearchEngineTest.aPrefixSearchLeavesTheSharedThreads`.

# A search for more than 1,000 matches looked whole

## Found by

An independent tester of the core, by reading.

## How it showed

In a test of the client, a search with a limit of 1,001 gave 1,000 matches and no error. It was not run on real processes.

## Cause

A node lowers any limit to a page's, and the client took the shorter list for all that there is.

## Fix

The search fails if it is short of its limit and a shard gave all that it may.

## Test

`ReadsAndBlobsTest.aSearchForMoreThanAShardGivesFailsAndIsNotCutShort`.

## Cost

It also fails if a shard has exactly 1,000 matches.

## What failed

Refusing every limit above 1,000 would have broken apps that pass a huge one for few matches.

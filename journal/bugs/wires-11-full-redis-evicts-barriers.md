# wires-11: a full Redis evicts barriers' answers

## Who found it

An independent tester of the libraries and the Redis connector.

## What was seen

Under `volatile-lru`, three of four reads from 20 ms away failed after 10 s.

## Cause

The answers were the only keys with a time to live, so they were evicted before the app fetched them.

## Fix

They do not expire. The newest 10,000 are listed, and older ones are deleted.

## Cost

The list takes about 600 KB of the server, and each answer takes two more commands.

## Test

`aFullServerEvictsNoAnswer` and `answersThatNobodyTakesAreBounded` in `BarrierTest`.

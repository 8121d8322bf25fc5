# A repair during a raise ignored the new copies

## Found by

An independent tester of the stores' copies.

## How it showed

The first node's disk was lost while its store was being raised. `accept-loss` there started the shard empty, though the two new copies were running
with about 70 of the 150 rows.

## Cause

`Repair` asked the other copies only if this one was not alone in the in-sync set.

## Fix

It always asks every other copy of the shard, and refuses if one holds more or is silent.

## Test

`StoppedShardTest.aCopyThatIsAloneInTheSetAsksTheOthersBeforeItStartsEmpty`, with the mutant `lone-copy-repairs-unasked`.

## Cost

None for a shard with one copy.

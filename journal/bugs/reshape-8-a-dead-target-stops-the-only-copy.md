# A dead target stops the only copy

## Found by

An independent tester of splits and moves.

## How it showed

The new node died during the hand-over, and no command brought the shard back.

## Cause

With two in the set, a copy that heard nobody never claimed.

## Fix

Either end of an only copy's move may claim and commit alone while it is in the set. Each commit needed both, and the authority's compare-and-set lets only one shrink the set. One that has restarted reports the shard as stopped, and `accept-loss --without` then works.

## Cost

None.

## Test

`MoveTest.anOnlyCopyGoesOnIfItsSuccessorDiesDuringTheHandOver`.

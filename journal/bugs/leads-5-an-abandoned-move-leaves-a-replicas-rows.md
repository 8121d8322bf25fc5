# An abandoned move leaves a replica's rows unaccounted for

## Found by

An independent tester who ran leads that had only been read.

## How it showed

An erasure completed with the row on a dead node that no certificate named.

## Cause

The authority takes a copy that never started for empty, but a replica followed before its start was committed.

## Fix

An empty replica follows only once its start is committed.

## Cost

None, since it could apply nothing before that.

## Test

`DamagedSourceTest.anEmptyReplicaFetchesNothingUntilItsStartIsCommitted`.

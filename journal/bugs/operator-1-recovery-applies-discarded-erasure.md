# operator-1: a recovery applied an erasure that Raft had discarded

## Found by

An independent tester of the operator's tools.

## How it showed

A leader died with `erase ann` in its own log only. The other two nodes went on and acknowledged a legal hold on ann. After the
runbook's `recover --lost`, the hold was gone and ann's rows were swept, before `hold confirm`.

## Cause

A recovery replayed each disk's whole log, and took the one disk with the most fences. It never looked at Raft's terms.

## Fix

`Histories` leaves out a disk if another source of the same era reached a later term without its last commands. Disks that were put
back use terms again, so the disk stays if anything shows that those commands were committed: its snapshot, a store's mark or fences,
or an audited event. A recovered state remembers the last term of each earlier era, so a recovery that is redone judges the same way.

If a history still erased somebody whom another holds, and no store has that fence, the recovery refuses and names both. With
`--overrule` the erasure becomes a request that waits for the hold.

A deposed leader's disk that is the only survivor cannot be judged, so [the operator is asked](recovery-limits.md).

## Test

`RebuildTest.anErasureThatRaftDiscardedIsLeftOutEvenWhenTheRecoveryIsRedone` and `RandomSourcesTest`. The mutant
`recovery-applies-discarded-commands` puts the old behaviour back.

## Cost

The fence group's format is 3. A store's answer to a recovery carries its mark. The time that a recovery takes was not measured.

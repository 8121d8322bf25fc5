# operator-3, operator-4 and known-4: a recovery kept one source and dropped the rest

## Found by

An independent tester of the operator's tools. The general case was in the journal and the manual.

## How it showed

A restore that was redone with a newer backup took none of its 50 refusals, nor its hold or its requester. Disks that had been put
back and started outranked a backup that had a hold, and the held subject could then be erased. Hold ids were given out again.

## Cause

A recovery ranked whole sources by fences, revision and Raft index. Starting old disks raises those, and so does an earlier recovery.

## Fix

`Rebuild` starts from the latest source and adds what any other has, unless a later source simply continues it.

| What | Rule |
|---|---|
| Holds | One that any history has in force stands, until a tombstone ends it. One that another history had lifted is listed. |
| Requests | One that any history cancelled is cancelled. The others wait. |
| Requesters | Taken from any source that knows them, with ticket and due date. |
| Audit events | Every source's, once each. The checkpoints come from a source whose signed lines are unchanged, if there is one. |
| Tokens | Every disk's and the backup's, less all revocations. |
| Ids of holds and requests | They leap with the recovery. A recovered one keeps its id unless another history used that too. |

## Test

`RebuildTest`, and `RandomSourcesTest`, which mixes a backup, a lagging disk, a deposed leader, a fork, a store and an earlier
recovery in random orders. The mutants `recovery-drops-forks` and `recovery-keeps-one-audit-trail` put the old behaviour back.

## Cost

The fence group's format is 3. After a recovery new hold ids have 16 digits. A recovery reads every action of every source, and the
refusals of any source that has some of its own. That time was not measured.

## What failed

The random test first expected every mix to recover. Two seeds were refused, rightly: one history had erased a subject whom the other
held. The test now works out when that must happen.

# An erasure's id is never given twice

## The problem

An erasure's id was its position in the fence log. After a loss of every disk and a restore, two signed certificates for different people had the same cluster and the same id.
Positions are also used again after a spared or overruled erasure, so an old id could lead to another subject.

## Options

They were weighed by reasoning.

| Option | Verdict |
|---|---|
| Leave a gap in the log itself | Every node's log, every progress set and PostgreSQL's stamps assume that positions are dense. |
| Random ids | It needs an index from id to position for up to 4 billion entries, and breaks `ids=10-20` and every stored id. |
| Put the era in the id, as `2-17` | gRPC's ids are numbers. |
| Keep positions inside, and map them at the edge | Chosen. The state holds one pair of numbers for each recovery, and nothing changes for a cluster that was never recovered. |

Ids go on from the recovery's era, which is at least 2^40 above any number that a source has seen and also rises with the clock. So they have 16 digits, and stay below 2^53.

## Which ids are kept

The first design gave a new id to every erasure that only the stores had. That would have changed the id of each erasure since the backup in the commonest restore, and a client that
waits on one would wait for ever. A store's mark shows whether there has been a recovery that the backup knows nothing of. If there has not, the backup's own mapping gives the true ids, and they are kept.
Stores with no mark show nothing, so their fences get new ids.

## What failed

The first version took the mapping from the state that the recovery starts from. A restore that was redone with a newer backup then renumbered erasures which that backup knew, and since
the id is in the signed audit line, its chain of checkpoints ended. `SurvivingOrdersTest` showed it. The mapping now comes from the longest source that agrees with that state.

A leap at each `hold confirm` that stands in for the store nodes was rejected on paper. It would help only if the operator had been wrong about the disks, and would need marks to leap too.

## Dates

A held request is older than its tombstone, and was found through its number. A recovery dropped that number when it took an erasure from another history, and did not use a waiting request to date a
fence that only the stores had. Both moved `requested_at` and the due date later. Such an intent now carries the request's time itself.

If no source has the erasure or its request, both dates still count from the recovery. Counting from the backup was rejected on paper: it would call erasures late that were complete in time.

## Checks

`RecoveredRecordsTest`, and on a cluster `AuthorityBackupTest.afterATotalLossNoIdIsGivenTwiceAndTheOldKeyFileKeepsItsKeys`.

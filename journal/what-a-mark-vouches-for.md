# What a mark vouches for

## The problem

A witness mark stands for one command of the fence group. Three finds showed that it was taken for more.

- A node with a mark was taken to have the fences up to it ([operator-23](bugs/operator-23-recovery-trusts-put-back-fence-logs.md)).
- A mark from an authority that knew of its own gaps was taken for a whole history's ([operator-24](bugs/operator-24-second-restore-opens-the-stores.md)).
- Disks that had every mark were taken to have every audit event ([operator-21](bugs/operator-21-old-disks-lose-audit-events.md)).

## For a recovery

| Option | Why not |
|---|---|
| Close the stores whenever a mark is later than the backup | Nearly every restore from a backup would close them, though the stores have every fence. |
| Give out no mark while the stores are closed | The holds and erasures that the operator repeats meanwhile could not be witnessed. |
| **The mark carries the fence log's head, and whether the stores were closed** | Chosen. It costs about 40 bytes. |

The new fields have no seal, since a false one can only close the stores. A mark of 0.6.0 lacks them, and vouches as it did until the node is given its next.

An erasure that was witnessed, and that no store had yet fetched when the authority was lost, now closes the stores too. It is lost, so that is right.

## For the audit log

| Option | Why not |
|---|---|
| Each refusal waits for a witnessed mark | Every 409 would wait for a second Raft commit and a sync on half of the store nodes. |
| Compare the archive's audit position | It does nothing for a cluster with no archive. The archive keeps the mark anyway. |
| **Make a mark when the log has grown, and before a signed document leaves** | Chosen. |

While refusals go on, that costs two commands and two syncs on each store node a second. A signed document costs one command and one round of the witnesses. A quiet cluster makes one mark for each new leader.

**What is left.** Disks that lack only the audit events of the last half second before every member stopped are not noticed. The snapshot must be from within that time, or the cluster otherwise idle since it was taken.

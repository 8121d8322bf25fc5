# An archive against the loss of every machine

## The problem

A script backed up a cluster, erased a customer, got her certificate, destroyed every disk and restored the backups. She was served again. Until then the store nodes were the only other holders of the fence log, and they were gone too.

## The options

None of these was measured against another. The choice rests on how much new code each would put into a recovery, which is the part that runs least often.

| Option | For | Against |
|---|---|---|
| A backup every few seconds | No new format | A backup zips the whole fence log and audit trail. |
| Export tombstones, holds and events in a readable form | Others could read it. | A recovery would need a second way to rebuild each kind of state, and would still lose tokens, requesters and signing keys. |
| Copy Raft's segment files | A recovery already reads them. | They end in entries that may never be committed, so an operator would have to rule on them. They also hold the private key. |
| An authority node with no vote, off site | Always current | It is a machine to run, not a folder. |
| **An ordinary backup, and the applied commands after it** | To a recovery it is one more backup, with no doubtful end. | The archive is as private a format as the disks. |

## Smaller choices

**Reading the log, not listening to the machine.** A listener needs a queue, and a rule for when that is full. Ratis already keeps at least a whole snapshot interval of its log, so the shipper only remembers where it stopped.

**Shipping goes on during a backup.** The first plan began each file of commands at its backup's position. A large backup under a storm of refusals could outlast the log, and the node would have taken backups for ever. Now the file is begun first, and the replay skips what the backup has.

**An empty authority must not prune the archive.** After a total loss it is easy to start every node. They form a new, empty authority, and two backups later the real state would be gone. So each shipment names the node's mark and the head of its fence log. A node that lacks them writes nothing, and raises the alarm that a store node raises for old disks.

**The archive is asked before serving.** At first only the shipper compared the marks, a second or two after the authority was ready. In that time an empty authority could let restored stores serve. Now the last archived mark is one more condition of `RollbackCheck`. An archive that cannot be read makes a whole start wait. Passing it over when the stores vouch was rejected, because a snapshot of every machine is the case in which they all vouch wrongly.

**Stores' backups are taken off site, not copied there.** A copy in the archive would hold erased rows that no certificate lists, no scrub reaches and no expiry deletes. A mirror that follows all three would be a second catalogue. `backup_dir` could already be another mount, so only a schedule was missing: a store that wrote under 256 MiB was never backed up at all.

**An erasure waits only for a working archive.** At first none waited, which [lost the last second](bugs/open-3-total-loss-undoes-erasures.md). Always waiting would let a network share stop erasures.

## Not done

The archive was tried only on a local file system.

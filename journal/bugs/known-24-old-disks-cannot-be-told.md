# known-24: the authority cannot tell a restart from disks that were put back

**Fixed for a clean stop. What is left cannot be fixed.**

## Found by

The project's own journal, before the testers began.

## How it showed

Of three authority nodes, one dead and one restarted was an outage. On 0.2.0, with one node killed and another stopped by SIGTERM and started, an erasure got no acknowledgement in a minute.
With the fix it was acknowledged 9 s after the start, also when the stopped node's disk had been wiped. After a `kill -9` it was not.

After a restart of all three, erasures wait for half of the store nodes.

## Cause

A disk that was put back looks, from inside, exactly as it did at the time. Only a node that has heard something later can tell.

## Fix

An earlier argument called all of this impossible. It overlooked that a node which stops cleanly can say so first.

Once Raft is closed, it leaves its term and a bound of its log with one other node, as a *parting*. That node keeps it in memory and gives it to one boot, which takes it and that node's own log as its floor.
Nothing can have been committed in between without that node, and no disk is trusted. A parting names the receiver's boot and the number of starts that it has seen, so one that is delayed past a start is dropped.

## What is left

Each pair of runs looks the same to every node that is up, whatever the protocol.

| | Run in which it should go on | Run in which it must not |
|---|---|---|
| One dead, one crashed | A dies. B crashes, and is back a minute later. C has everything. | A is cut off. Later C is cut off instead, and A and B commit a tombstone, as they must with one node lost. A dies, B restarts on the disk of a minute ago, and C is reachable again. |
| A whole restart | All three restart, and the stores in set W are dead. | The stores in W witness a hold. All three disks are put back, and W dies. |

In the first row, going on loses an acknowledged tombstone to one death and one old disk. The store nodes would now notice that, so letting them vouch for B was tried in the model. It fails, because they witness only operators' changes:

- **Votes.** `WITNESSES_VOUCH` lets B go on with C only while nothing at all is committed, so that any witness would vouch. Spin finds a term with two leaders, after one restart.
- **Other commands.** Let A and B commit a shard's takeover, and let the new primary confirm writes and then be cut off with its partner. Every other node is as in the run on the left, and going on would let the old primary lead.
  An audit event that its node has dropped from its spool is lost in the same way.

Closing both would need most store nodes to take part in every vote and commit. Then one large store's failure would stop the takeovers and starts of all others, against promise 5. Five members give the same tolerance without that.

In the second row, the authority must wait for a member of every set that may have witnessed a confirmed hold. If holds need a majority, that is any half. Waiting for
fewer would make holds need more, up to every node. A parting is no help, since no process is left to keep it. `recover --lost` and `hold confirm` are how an operator says which run it is.

## Test

`OldDiskTest.ofThreeOneThatStoppedCleanlyReturnsWhileAnotherIsDead`, and three tests of partings in `StartupGateTest`. `models/startup.pml` checks the rule with `PARTING`, for two elections and two restarts, and for one and three.

What is left is a [stated limit](../../docs/faults.md#the-authority), which `StartupGateTest.ofThreeMembersOneThatCrashedWaitsWhileAnotherIsDead` asserts.
The two quorums of the second row have since [changed places](../witness-before-answering.md).

## Cost

A clean stop makes two calls for each Raft group, and waits up to 2 s for each group if no other node answers. The simulation's nodes do not part.

## What failed

The first model let a parting outlive a restart of the node that held it, and Spin lost an entry: that node's own disk may be old. `PARTING_OUTLIVES_HEIR` keeps the counterexample, and `PARTING_REUSED` the one for a second boot.

Ratis cannot read its last entry once it is closed, so the bound is the present term with the last synced index. If the node stops in the middle of an election, nobody may reach that, and the outage lasts until the third node is back.

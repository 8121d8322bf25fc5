# The shard map in the authority

The copies of a shard elect their primary among themselves ([the model](takeover-model.md)). They need somewhere to compare and set
the shard's state, and a takeover needs two such changes in a row. The goal is 2.5 s when the authority's leader fails with the
primary, of which 0.9 s goes on noticing the silence.

## How a copy hears of its shard

| Option | Why it was or was not chosen |
|---|---|
| Each copy opens a `Shards.Watch` stream | A second path to the authority that the simulation would have to stand in for, and nothing orders it after the copy's start. |
| The state in every barrier reply | It would add the whole state to a message that is sent hundreds of times a second. |
| **The state in the start's reply, and in a barrier reply only if it is newer** | Chosen. An idle copy gets a notice, as it does for a fence, and then sends a barrier. |

A notice carries a flag and no state. Notices to a slow reader are merged into one, and a state is then only ever taken from a
reply in which the member has called the copy current.

## Keeping a change quick

- Other calls wait 400 ms for a silent member before they try the next. A change waits 80 ms. Sending it twice is harmless, since it names a version.
- A change ends as soon as any newer state is heard, because it has then taken effect or never will.
- It has its own lane in the proposer, and a third place in flight that erasures and receipts cannot take.
- It is answered at the commit, with no wait for a majority to apply it.

I expected forwarding to a frozen leader to hang for the call's 5 s deadline. It does not: a member offers each open command to the
new leader within 25 ms of learning who that is, so the wait is the election's, whose timer runs for 300 to 600 ms.

One idle shard on loopback, from the signal to the first accepted HTTP write, on a busy machine (load average 75 on 32 cores):

| Fault | Runs | Seconds |
|---|--:|---|
| The primary is frozen | 2 | 1.05, 1.09 |
| The primary and the authority's leader are frozen | 5 | 0.99 to 1.18 |
| The primary and the authority's leader are killed | 3 | 0.77, 1.27, 1.30 |

A frozen leader cost little, because its election runs while the copies are still waiting out the primary's silence.

## Old disks under the authority

An authority on old disks would hand out an epoch that has been used, with a set that has since changed. So a change of a shard
waits, as an erasure does, until a wholly restarted authority has heard from half of the store nodes that its disks are not old.
The price is that a replicated shard has no primary until then, or until an operator confirms the holds.

## Recovering the authority

The newest surviving state may not be the last there was, so no set is trusted. Every copy becomes a member and any two may have
committed together. A takeover then needs each copy's log id, to tell the log that was in sync from an empty disk.

| Where the ids come from | What happens when all the store nodes have restarted too |
|---|---|
| The running copies' memory alone | They have heard no state, since a start needs the authority. The shard stops. |
| Also the backup | It works only if no copy was rebuilt or added since the backup. |
| Each copy's own log, at recovery | An empty disk's new log would pass for the one that was in sync. |
| **Each copy saves the states that it hears** | Chosen. The save runs in the background, beside the audit spool, and only for a shard with several copies. |

A copy keeps the newest state, and the last one that listed each other copy. Keeping only the newest would give no ids for a copy
that had dropped out of the set. A save that is lost or old is safe: ids that match nothing make a takeover wait or stop.

The backup may also predate a raise to three copies, and the shard would then come back as a sole copy that may be far behind.
Copies are only ever added, so the recovery takes the most that any source knows of: the disks, the copies' states, the
configuration, or the tokens of nodes that joined.

## Whether a node is up

Each copy already keeps a call open on every member, to witness its history, so that call now says whether the copy serves. A
separate heartbeat would have added a call a second for each copy and member. A copy that cannot write its disk stops witnessing
but may still serve, so its barriers count as a sign of life too. `GET /v1/nodes` pools what all the members have heard. In the
runs above a node showed as down after 2.9 to 3.1 s, or up to 4.5 s when each answer waited a second for a frozen member.

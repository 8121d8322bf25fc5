# Two agents for one store, and shutting out earlier writers

## The problems

An external store trusts its fences under a lease that its agent renews, so it closed within one lease of that agent's
death. And the drain lives in memory: a write that an incarnation had sent to a remote store could land after its
successor had swept, counted and confirmed. That was found by reading. With the shut-out removed, `TwoAgentsTest` finds
such a row in a complete erasure.

One step answers both: an incarnation makes itself the store's only writer, and only then reads its progress and starts.

## Shutting out: an owner in the store, taken before the start

- **The authority's incarnation number as the fencing token** needs the start to come first. But the start carries the
  progress, and a live predecessor could confirm more between that read and the shut-out. The authority would then record
  a restore that never happened. An owner that the store itself hands out needs no order with anything else.
- **Waiting out a deadline** bounds nothing: a statement can sit in a server for any time.

With two owners, the store's and the authority's, an agent that was paused could wake and win one after losing the other,
and then neither agent could work. So before it names the incarnation that it replaces, an agent commits its unchanged
progress, which fails if it has been shut out. The last to take the store is thus the last to start.

The method is on a new interface, `RemoteEngine`, and not a default on `Engine`, because an empty default would be wrong
in silence. A store without it is still safe if it judges writes itself, or keeps its rows in the node's locked data
folder. The agent tells the second case by saving the progress and looking for a file there, and refuses any other store
whose writes pass through it.

## Who decides that an agent is dead

| Option | Why not |
|---|---|
| The agents ping each other | A cut between them starts a duel, and one that has lost the store still answers |
| The authority watches barriers | An agent whose store connection hangs still sends them |
| Both are active, as two nodes | Two sweepers and two sets of progress for one copy of the data |
| **A heartbeat in the store** | Chosen. It tests the path that the lease needs, and costs a store two small methods. |

The agent in charge stops beating after a second without the authority, and a standby counts only the time in which it
hears the authority itself. Pausing all three authority nodes for 3 s caused no takeover. Every incarnation begins as a
standby, so a deposed agent leaves its successor alone. Agents pointed at different servers would each find the other
silent for ever, so one that is deposed without being shut out waits until it has seen a beat.
With a standby pointed at a second server, there was one takeover in 35 s.

The standby is a whole participant that has not started: it follows the fence log and ships its spool, so a takeover
loads nothing. It is listed in `nodes` under its own name and uses its node's token. That adds no field to `cluster.json`,
whose readers refuse unknown fields.

## Three things that would have closed the store anyway

- **The start waited for the lease that it had to renew.** It was acknowledged like an erasure, so it queued behind any
  erasure that was waiting out the dead agent's lease. A lease holder's start is now answered at the commit, and members
  that have not applied it ignore its first barrier. The first round to pass proves what the acknowledgement did.
- **Redis dropped the lease whenever it was opened,** in case the data had been put back. A standby that has watched the
  serial number only rise now keeps it. Anyone else still drops it.
- **A new owner starts a new boot id for refusals,** and a waiting writer took that for a lost event. The queue now says
  where the earlier id's events end.

At first erasures still waited out the dead agent's lease. That lease is kept in the store, though, so agents that give
the same lineage for their data now count as one holder. A promoted replica has another lineage, and the wait remains.

## Measured

Redis 7.0 on loopback, a 5 s lease, one client writing and reading, and one erasure sent at each fault. The machine had
32 cores and was overloaded by other work (load average 58 to 67). One run of eight faults, on alternate agents:

| Fault | Until the other serves | The erasure's acknowledgement |
|---|---|---|
| `kill -9`, four times | 1.95 to 2.33 s | 1.76 to 2.21 s |
| `SIGSTOP`, four times | 1.69 to 1.92 s | 1.63 to 1.81 s |

None of 27,798 writes and reads failed, and there was one new incarnation for each fault. The wait for a beat is 1.5 s of
that, or 1.75 s for the second agent: 0.3 of the lease, which leaves room for an agent that takes a second to fall silent.

## What a restore used to take away

**Backups.** The notes were kept in the database, and each report replaced the authority's list, so a restore unlisted the
newer backups. Keeping them in the agent's folder would have split them between two agents. The authority already has the
list, so an external store's report is now added to it, keyed by id and time. A note can still be lost on its way, so
`note-backup` waits until the authority has it. A restore can bring back the note of a deleted backup, which errs on the
safe side.

**Exports.** A `SCAN` cursor means something else to a restarted server, so an export ended in good order without some
keys. The agent now tags every store's cursors with the data's lineage, or with the incarnation if the store gives none,
and refuses any other.

The authority now keeps the newest 1,000 deletions of backups too, so a note that a restore brings back stays unlisted.

## A standby at the wrong server

One takeover was still one too many. To the authority, the wrong server looks like a restore: it is swept, and confirms zero, while
the real store closes. Asking the other agent whether it is alive would not help once it had died, and requiring some heartbeat
would let a copy of the database through. So the second agent takes over only at an address where it has seen the heartbeat move,
and records that address in its data folder. The first agent's configuration defines the store, as a single agent's does.

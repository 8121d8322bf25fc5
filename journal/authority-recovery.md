# Recovering the authority

## The problem

The start-up gate keeps an old disk from doing harm only while a majority is intact. Beyond that, the only remedy was to
start empty nodes, which forgets whatever the lost disks alone held. The stores hold the whole fence log, so tombstones can
be had back. The options below were weighed by reasoning; only the chosen ones were built.

## Making the new state win

| Option | Verdict |
|---|---|
| Commit the missing fences through the running authority | It needs a majority that already serves, and between its start and the repair an erasure could take a lost position. |
| A new Raft group id for each recovery | Every poll, vote and folder needs the id, and a returning member needs code to discard its own state. |
| A snapshot at a term and index far beyond the old ones | Chosen. To the gate and to Ratis it is just the best log, so an old member is sent it like any laggard. |

The leap is 2^40 above the highest number seen, or above the clock in microseconds if that is higher, so that a second
recovery from an old backup also outranks a first that it knows nothing of. A wrong clock can spoil only that case.
Revisions leap too: an old member that never stopped would otherwise vouch for a new revision as already applied.

Each group's snapshot appears by one rename, the audit group's first. A crash leaves the old state, the old fences with a
record of the attempt, or the new state. Each can be recovered again.

The snapshots come from `Machine.snapshot` and the changes go through `Machine.apply`, so state added later is carried along.

## Holding the old authority still

A fence committed after the stores were asked would be lost. A freeze message would need a thaw, and a rule for a freezer
that dies. The gate is already a freeze: with one node stopped, restarted nodes cannot pass it. So recovery only checks
that a majority is in that state, and checks again before it commits.

To end an outage without the dead machine, the gate must be waived. A waiver on disk would be restored with an old disk, and
be used again. So it is a message, valid for one boot id, that gives the recovered snapshot as the floor.

## Forgotten confirmations

Quarantine compares a store's progress with what it confirmed. If the confirmation is lost, data restored from before the
erasure looks merely behind, and its raw count shows rows of an erasure that was complete. So a recovery treats every fence
as possibly confirmed, by the rule that already makes a new store sweep the whole log before it serves.

Running stores had two more faults. They never resend a receipt, so recovered erasures would stay partial for good. And
their incarnation numbers may be ones that the old state never issued.

| Option | Verdict |
|---|---|
| Supersede every incarnation | Every store process exits, just after an outage. |
| Leap the incarnation numbers too | A primary compares its number with its log's count of starts, and would declare its log lost. |
| An era beside the number | Chosen. A message of an earlier era sends the node back to `Start`, which only the surveyed process passes. |

## What else an old state forgets

At first a recovery brought back tombstones and warned about the rest. That left two wrong answers: an erasure that had lapsed
since the backup showed `complete` until its store spoke, and a subject whose hold was lost could be erased. We then went
through the whole state, and asked of each part whether its old value can say more than is true.

| Part | Wrong answer | Now |
|---|---|---|
| Confirmations | `complete`, and a certificate, after a lapse or a restore | Withdrawn until each node has made a clean patrol |
| Purges | `purged` although rows came back | Withdrawn |
| Holds, cancellations | A held subject is erased | No erasure until an operator confirms |
| Revocations | A revoked token worked until some store reconnected, and for good if it was the old state's last operator | Read from the stores before the commit |
| Signing key | A key rotated away after a theft signs again | Always replaced |
| A store that joined later, if this host's bundle is old too | Erasures complete without it | Its nodes' tokens, in the other stores' rolls, give it away |
| Retirements, pauses, deliveries | None: more waiting, sweeping or repeats | As before |

| Option for confirmations | Verdict |
|---|---|
| Withhold them until the node has rejoined | A node that restarted has forgotten the lapse too, and vouches for the rows. |
| Have each node verify again | The verifier uses an index, and the patrol's finds are often rows outside it. |
| Treat every position as lapsed, without a record or an alarm | Chosen. The rule exists and is simulated: a clean pass, then sweep and verify. It costs a scan and a purge of every store. |

On the default cluster of 17 nodes, with 50,000 erasures and no rows, on a shared machine, all were complete again 6 s after
`restore` returned. A store with many rows takes as long as its scan, which was not timed.

| Option for holds | Verdict |
|---|---|
| Copy holds to the stores | A hold would be safe only once a store had it, and every store team would learn who is under investigation. |
| Save new erasures as held requests | The confirmation would start any number of erasures in one command, unseen by the operator who confirms. |
| Refuse erasures until `hold confirm` | Chosen. It applies to every recovery, since no disk can show that it is the newest. |

## Forks

Refusing is not enough: an authority on old disks goes on acknowledging erasures, and the operator would have no way
forward but to wipe it, forgetting those. `--overrule` gives up a copy's positions but erases its subjects again.

## Old disks that lack no fence

If a majority of the disks is copied back by hand, and nobody was erased since the copy, no store says `diverged`. Holds,
confirmations and audit events are gone unnoticed. We asked whether the stores could notice that too, and built nothing.
This is reasoning; no option was tried.

A store can judge fences because it holds them: their hash tells a log that has grown again from the one that it knew, at
any later time. It holds nothing else of the authority's, so it would have to remember a mark.

| The store remembers | Why not |
|---|---|
| The highest log index, or the revision | Both are used again. An election adds to the fence group's log, each start of a store to its revision, and each signed checkpoint and spooled refusal to the audit log. The shortfall heals by itself, and a small one heals before anybody asks. |
| Term and index | The first election on the old disks raises the term, which outranks every mark of the copy's term. |
| A random id for each term, with the index | Exact, as PostgreSQL's timelines are. But both groups must keep every term's id and end for good, and each store a synced file, so three stored formats change. It also comes too late, as below. |
| Term and index, as a floor for the start-up gate | Exact and needs no history, since nothing is committed behind the gate. But it works only if a store's mark arrives before the gate opens. Waiting for every store lets a dead one block each start of the authority, and waiting a while rests on a clock. One wrong mark would also keep the authority down. |

The harm of a lost hold is an erasure, and the authority acknowledges that without asking any store. An app that has been
retrying through the outage is served in the first moments, so a verdict that follows the opening cannot prevent it. No
mark covers a hold placed just before the disks were swapped, either, unless placing one waits for the stores.

So the cheap checks miss the very case that they are for, while making a hand copy look safe. The manual says not to make
one. `restore` assumes that holds and confirmations are lost, and is safe without knowing. If this is taken up, the gate's
floor is the place to start, and `startup.pml` must model it first.

## What the system tests found

- Stores that the state lacked were first registered after the fences were added. With no disk and no backup left, a
  recovered erasure then preceded every store, and showed `complete` with no confirmation at all. They now come first.
- We expected Ratis to drop a log that ends before its snapshot. It keeps the open segment, and no leader was elected, as
  the recovered node stood on that old entry. The recovery now deletes the segments.
- A node that had just been started was refused as not answering. The survey now waits up to 10 s, and a node that is
  still loading cannot be named lost.

## Not done

Audit logs of several survivors are not merged; the one that goes furthest is taken. Recovery is tested on real processes
with three nodes and small logs. It is not in the simulation or the models, and has not been timed on a large log.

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

# A snapshot that takes long to send

## The problem

A leader kept its last two snapshots, and its log back to the older. The audit group takes one for every 64 MiB of events, and
a snapshot holds the whole audit log. In a storm of refusals a transfer therefore outlasts two snapshots once the log is large.
Its files are deleted under it, and it starts again with a larger one. Had it finished, the log after it would be gone too. An
emptied node served no operator until the storm ended.

We knew from reading Ratis's source. `SlowTransferTest` then showed it on real Ratis servers: it stalls a transfer while the
leader takes more snapshots. The transfer of snapshot 12 broke off, and snapshot 22 was sent.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Keep more snapshots | Any fixed number fails at some size, and every node pays for it always. |
| Purge only up to the slowest member, within a bound | A dead member costs the whole bound, and the snapshot's files still need keeping. |
| Take no snapshot during a catch-up | Simplest. But the log grows until the catch-up ends, and a restart of the leader replays all of it. |
| Keep the snapshot that is being sent, and the log from wherever that follower has got to | Chosen (`Retention`). It costs nothing until a transfer begins, and shrinks as the follower gains. |

## Details

- **The bound needs no clock.** The follower is given up when the log kept for it exceeds twice the snapshot, or 1 GiB if that
  is more. If the link carries more than the storm adds, less than a snapshot's worth of log gathers during the transfer. If
  it does not, nothing helps. A dead member holds nothing back, since each failed attempt moves on to the newest snapshot.
- **The match index misleads.** Ratis never lowers it, so for an emptied follower it names entries that are gone. The lower of
  it and the next index is used.
- **One entry more stays.** An append names the entry before its own, and Ratis finds that in the log or in the *newest*
  snapshot. A log purged exactly through the sent snapshot would cost a second transfer.
- **Our own redialling could undo it.** A follower is silent while it syncs what it has received, and 3 s of silence got it a
  new connection, which ends the transfer. A transfer that has been answered at all now has 24 s more, and 1 s for each 10 MB.
  At first it was left to Ratis's timeout, which does not cover the last chunks (`library-review.md`).

## Not done

A new leader starts the transfer again. No run has combined an audit log of many gigabytes with a real storm, so the time that
a catch-up takes is not measured.

# A model of moves and splits

## The problem

A copy confirms the erasures of other shards' subjects without sweeping. That is sound only while a subject never changes its place. Once rows move, such a receipt
can stand as proof for rows that nobody swept. We modelled the move and the split before building either, in `testing/models/move.pml`.

## The model

One subject is written once and erased once. Its rows pass from an old copy to a new one. Either copy can be backed up and restored at any time, a seed can be taken from
live data or from a backup and can be lost on its way, and the change can be abandoned. A copy stands for all three of a shard's, since `takeover.pml` covers those.

It checks that no disk or seed has the rows when the erasure completes, that rows which a restore or a seed brings back later are hidden and then swept, and that
whichever copy serves has the accepted write. The file's header gives the seven rules.

A move and a split turned out to be one protocol. They differ only in whether the old copy goes on running. Each has 258,496 states, and no violation.

| Weakened variant | What goes wrong |
|---|---|
| `RECEIPTS_BY_NODE` | The new copy's node has confirmed the erasure unseen, for another shard. The erasure completes while the rows are on their way there. |
| `CONFIRM_WHAT_IS_NOT_SERVED` | A copy skips a subject that it does not serve, though its files hold the rows. They stay for good. |
| `RECEIPTS_INHERITED` | The child starts with its parent's receipts, and a seed from before the parent's sweep. |
| `CONFIRM_BEFORE_SEED` | The empty copy confirms, and the seed lands behind its sweep. |
| `SEED_BEFORE_REGISTRATION`, `COMPLETE_BY_SERVING` | The erasure does not wait for the copy that the rows are going to. |
| `RELEASED_BEFORE_FILES_GO` | It does not wait for the copy that they have left. |
| `BACKUPS_FORGOTTEN` | The parent stops sweeping the child's subjects, and is then restored from a backup that has them. |
| `REPLAY_BEFORE_FENCES`, `SERVE_BEFORE_SWEEP` | See below. |
| `WRITES_AFTER_CUT`, `SERVE_BEFORE_CUT_ARRIVES`, `ABANDON_AFTER_CUT` | An accepted write is missing where it is read. |

`NEVER_FINISHES` must fail too, which shows that a change can run to its end. `BACKUPS_FORGOTTEN` is harmless in a move, where the old copy never runs again.

## What we had wrong

The first rules failed twice.

**A seed's progress can be ahead of the new copy's fences.** The old copy had swept and confirmed, with the subject's write still unapplied in its log. The seed said that the erasure was done.
The new copy had not yet fetched the tombstone, so its gate let the replayed record in, and it never swept again. So a copy may replay only once it has every fence that its progress names.
Today replay waits for a barrier, which implies that. A faster write path that lets followers apply without one must keep this rule.

**Sweeping once before serving is not enough.** The new copy was seeded from an old backup, took a backup of its own, swept, and began to serve. It was restored before its receipt was sent.
No receipt showed that its data was old, so it would have served the rows of a completed erasure. The check must be made at every start, as `registered_at` already is for a new store.

## What it leaves out

Reopening, holds, purges of erased bytes, resent writes, job ids, cursors, replicas, a second split, and a recovery of the authority in mid-change. It checks the rules and not any Java, and not liveness.

# A store that comes late is pending for every erasure

## The problem

[Completion](completion.md) left a store out of any erasure that was complete before the store was registered. That
looked kind, since registering a store then turned nothing partial. But the new store may be an old database. With five
rows of an erased customer in PostgreSQL, and no agent yet, the erasure stayed `complete` and its certificate did not
mention the store. A lapse in that store changed nothing either, because only the stores of the first completion were
asked. A store that was retired before the erasure was left out in the same way, and the console said that every store
had confirmed.

## The rule now

Every store that was ever registered is part of every erasure. It is confirmed, pending, or retired without confirming.
Whether an erasure is complete no longer reads the table at all.

- **The first completion** is still worked out, from the revisions that the old rule used: it is when the last store of
  that time confirmed or was retired, put off by any lapse that was open then.
- **Webhooks** needed nothing. An endpoint's deliveries are a set of positions, so a completion is sent once.
- **A reopening** is decided inside the state machine, and that was the trap. A log from 0.1.0 can hold a reopening that
  succeeded while a late store had not counted. Replayed under the new rule it would be refused, and every later
  position in the fence log would shift. New commands carry a flag, and those without it keep the old rule.

## Counting 40M partial erasures

One registration now makes every erasure partial, and the metrics and `/v1/erasures/counts` read every unconfirmed entry
on each call.

| Option | Verdict |
|---|---|
| Count the unconfirmed ranges | Not built. Reopenings share the log, a shard's range counts only for its own subjects, and due dates need the entries. |
| Summaries of each stretch in the replicated table | Not built. Old data has none, and a stopped shard would still need the subjects. |
| **Keep each stretch's count in memory, with the confirmations and the time for which it holds** | Chosen. Nothing is stored, and it is always exact. |

The state machine alone, with 40M erasures made in batches of 10,000, 14 stores of two shards, and a late store of four.
One run, on a shared 32-core machine that was overloaded, with files in the page cache.

| Step | Time |
|---|---|
| Register the store | 1.6 ms |
| The first count, which reads all 40M | 5.2 s |
| The next two | 40 ms, 12 ms |
| A count after the shards have confirmed 1M | 95 ms |
| A count once they have finished | 2.2 ms |

The first count is paid once by the metrics and once by the API on each node, 8,192 entries at a time, so other look-ups
get their turns. Erasures that were requested one at a time have a table row each, and that case was not measured.

`erase` used to learn how a large batch stood by listing every partial erasure, which would now be all of them. It asks
for its own ids instead.

# The saga is a set of positions for each node, not a workflow for each erasure

## The problem

Every erasure must be swept and verified on every store, through outages that leave thousands waiting, and bursts of
100,000. A returning store must not be flooded, and a huge or broken subject must not hold up the rest.

## Options

| Option | Figures | Verdict |
|---|---|---|
| A Temporal workflow for each erasure, with 14 branches | 229 ms p50 at 5/s, and at most 9.5/s; with local activities, which are not durable step by step, 28 ms and 70/s. This was the single-process development server, so it is no measure of Temporal's capacity. | State and timers grow as erasures times stores |
| The leader pushes a task to each node | Not built | Needs a queue, a timer and flow control for each node, all rebuilt at failover |
| One watermark for each node | Not built | One stuck subject blocks every later erasure, and new ones wait behind a backlog |
| **A set of ranges for each node, with the fence log as the queue** | A receipt for 100,000 empty erasures is two numbers | Chosen |

A node already holds the fence log for its gate, so it needs no work to be sent. It takes positions when it has room,
and the authority only adds up receipts. A failover has nothing to resume.

## What follows from it

- **Receipts add; they do not replace.** A union is the same in any order and after any repeat.
- **Three lanes**: newest, backlog and exceptions. One lane that alternated would still put a new erasure behind a
  16,384-subject batch or the check of a 700,000-row subject.
- **Progress is saved twice in a pass.** The first commit makes the sweep durable under the old progress; the second
  adds the positions that were verified. With one commit before the check, a restored node that crashed between the two
  would restart with progress that covered an unverified sweep, and skip its quarantine.
- **A failing call is halved** until the subject at fault stands alone, because an engine reports an error for a
  whole batch.
- **Positions that ask nothing of a node** (reopenings, other shards' subjects) ride along with its next receipt, or go
  after five seconds. Confirming each at once would make receipts grow as erasures times nodes.
- **Rows removed is a lower bound.** A node that crashes between a sweep and its receipt sweeps again and finds nothing.
  Making the count exact would put it in every engine's transaction, for a number that no promise rests on.

# What a find does to a confirmation

## The problem

A confirmation was final: a node's progress only grew, and completion was derived from it. A patrol has to take one
back, in order with receipts that may be late, across crashes, and for subjects that have been reopened.

## Options

These were weighed by argument, and the rejected orders were then run as mutants. None was timed.

| Option | Outcome |
|---|---|
| Remove the row, then report it | A crash in between loses the only evidence. Rejected (`patrol-removes-before-recording`). |
| Report, remove, and let the saga verify at once | The verifier goes by the index, so it confirms while a second unindexed row lies in the next stretch. Rejected (`lapse-ends-without-clean-pass`). |
| Report, remove, scan everything again, then verify | Chosen. A lapse lasts up to two passes, so the patrol speeds up from 1% to 25% of a thread. |
| A call of its own for finds | It would need its own ordering against receipts. Finds ride on receipts instead, which are already sequenced and tied to an incarnation. |
| Take the position out of the node's progress | Confirmations are stored as ranges, and the first one decides whether a store registered later must confirm. Progress still only grows, and a second set holds the open lapses. |
| A bookmark in a file on the node | It would be one more format, and would outlive a restore. The authority keeps it, and drops it when a start shows older data. |

Requests go the other way as one versioned state for each store, on barrier replies. A queue of commands would need
acknowledgements and would be lost to a node that was down. "Purge through position N" is safe to act on twice.

## Wrong guesses

The first 1,000 seeds of the simulation passed. Two later ones did not:

- **Seed 1013.** I had left lapsed erasures out of the quarantine, because the patrol runs only once a node serves, and
  a quarantine that waited for it would never end. A node restored during a lapse then served while it held the restored
  rows. It now sweeps them in quarantine, and withholds only the confirmation.
- **Seed 7005.** I had assumed that stale fences could only make the patrol miss a row. A replica that had not heard of a
  reopening blamed a row of generation 3 on the tombstone at generation 2. A suspect is now judged again after a barrier.

The seeds belong to the sources of that time. One mutant, a node that forgets its lapse at a restart, survived 4,000
seeds. With a crash aimed at the middle of a lapse, and the next scan held up, seed 237 caught it.

The demo's first planted row was never found. The node had been killed, so its next start redid the journalled sweep,
which removed the row before any scan. The row was gone, but no alarm was raised. The demo now checkpoints after planting.

A node's files cannot say whether their last purge came before or after a find, since both name the same position. So an
erasure that ever lapsed is purged again after each start, which costs one rewrite on a node with a bad history.

## Under load

`small.json` with its faults, a pass every second at 10% and a purge deadline of 10 s in all 14 stores, on a shared
machine: 23 to 57 passes a store, no false find, and no violation in 334,545 events. What the default pace costs at full
capacity has not been measured.

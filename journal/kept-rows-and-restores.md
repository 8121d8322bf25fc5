# Kept rows under two restores, and a retired store

A store whose progress covers an erasure is not swept again when it is restored. That is safe for deleted rows, since every such
backup has none. Kept rows differ from one backup to the next, and the authority's record can then be wrong either way.

**Rows that the authority never heard of.** A backup is taken after the progress is saved and before the receipt arrives. An older
backup without the rows is restored, and confirms zero. Restoring the newer one then shows kept rows under a complete erasure.

| Option | Verdict |
|---|---|
| Compare all reminders with the authority's list at each start | Covers every case, but reads millions of reminders during a takeover. Not built. |
| Compare a digest | The same read, and an ordinary crash between a reminder and its receipt would have everything swept again. Not built. |
| **Report kept rows before saving the progress, and again with the confirmation** | Chosen. A pass that keeps rows pays one more commit. |

One case is open: a recovery of the authority that loses the record, with an older and then a newer backup restored. Those rows are
hidden, and go when they are due, but the erasure shows as complete meanwhile.

**Rows that the store no longer has.** That change moved the simulation's timing, and seed 53 of `RetentionSimulationTest` then left an
erasure partial for good: the authority waited for a row that the restored store did not have. The authority now indexes kept rows by
date, and at the end of each patrol lists those that are ten seconds past due, which the node sweeps again. 600 seeds pass.

**A retired store** that keeps rows never counted zero, so it is named as unconfirmed and no longer waited for. The retirement visits
each of its waiting erasures in one command; this was not measured with millions.

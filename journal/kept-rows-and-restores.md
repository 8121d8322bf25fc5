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

**Rows that the authority has forgotten.** A recovery loses the record, a backup without the rows confirms zero, and then a backup
with them is restored. `LostRecordTest` showed the erasure as complete.

| Option | Verdict |
|---|---|
| Confirm only after a fresh inspection | Already so after a recovery. The confirmation was true when it was made; the later restore is what went unnoticed. |
| After a recovery, sweep every reminder at each start | Each takeover would then wait for millions of sweeps, for good. Not built. |
| Treat a recovery as a repair | What a recovery puts in doubt stays in the progress, so the mark would come before the new report. Not built. |
| **Mark the progress with the era, once all that was in doubt is confirmed again** | Chosen. Data with another mark has the erasures of its reminders swept before it serves, except those still in doubt. |

The price is a longer quarantine when such a backup is restored, or when the node restarts partway through confirming again. It was
not measured with millions of reminders.

**Rows that the store no longer has.** That change moved the simulation's timing, and seed 53 of `RetentionSimulationTest` then left an
erasure partial for good: the authority waited for a row that the restored store did not have. The authority now indexes kept rows by
date, and at the end of each patrol lists those that are ten seconds past due, which the node sweeps again. 600 seeds pass.

**A retired store** that keeps rows never counted zero, so it is named as unconfirmed and no longer waited for. The retirement visits
each of its waiting erasures in one command; this was not measured with millions.

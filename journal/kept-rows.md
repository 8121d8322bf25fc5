# Kept rows, and faults that fail closed

A finance company must keep some of an erased customer's rows for years. A store could only answer with a count, so such an
erasure was either a false zero or a failure that is retried every 26 seconds. The node stops taking work at 100,000 failing
erasures, which 300 a minute reach in under six hours.

## Where a waiting erasure lives

| Option | Why not, or why |
|---|---|
| Leave it out of the node's progress | Progress is ranges, and is sent and saved whole. Scattered holes make a range each, and a restore would hold the store in quarantine for them. |
| A set of retained positions in the authority's memory | The same ranges, decoded again at each receipt. |
| The authority orders a sweep when the time comes | After a restore it would not know that rows which it had seen go were back. |
| **Verified like any other, with a record on the authority's disk and a reminder in the store** | Chosen. The reminder is in the same durable unit as the rows, so a restore brings both back. |

Only the last was built. In `KeptRowsTest`, 6,000 erasures of which every second one keeps a row leave the progress as one range,
with no exception, and a restart followed by a simulated minute makes no sweep. Nothing was measured with millions.

The kept rows travel in the receipt that confirms the erasure. Sending them ahead, in chunks, was rejected on paper: a recovery
of the authority between the two would leave a confirmation without its kept rows. So a pass's findings are capped at 256 KB.

## Faults

The first plan went on sweeping under a fault and only held the confirmation back. But a sweep can delete the one row that links an
unclassified table to its subject, or feed a history table, so nothing is swept, and each sweep is preceded by a fresh survey.

A withdrawn confirmation is not a lapse. A lapse waits for a clean patrol, and the patrol cannot get past a row that it cannot remove.
Only an external store leaves quarantine without a failing sweep; a built-in one turns the erasure partial and stays closed.

## Other spellings

Deleting `42` for `0042` would bypass a hold on `42`. The erasure fails like any other, which gives it retries and an alert, and
completes once `42` is erased too. Otherwise an operator declares `42` another subject, and the certificate says so. The store is
told only until it has confirmed, and again if a restore makes it ask, so its directives do not grow.

## What the simulation found

Thirteen scripted stories passed at once. `RetentionSimulationTest` then broke the code twice within 60 seeds.

- Seed 59 showed a kept row under a complete erasure. Reasoning gave two ways to get there, each now a test. A backup from between
  a repair and the node's withdrawal looked current, so the progress now carries a `ProgressMark`. And a restore that lost a kept row
  ended its retention early, so that restoring the newer backup went unnoticed; the authority now remembers those erasures.
- Seed 5: the quarantine ended when the progress was saved, a moment before the authority heard that kept rows were back.

A third failure was the model's: it wrote a reopened subject's rows without passing the fence. After the fixes 1,500 seeds pass,
in 36 s on a busy machine.

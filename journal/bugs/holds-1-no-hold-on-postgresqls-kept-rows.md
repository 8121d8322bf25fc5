# A hold could not save the rows that PostgreSQL keeps

A legal hold on an erased subject was refused while a store with an agent kept its rows, and they were deleted on schedule. Only a hub asked the authority before it deleted a kept row.

## Options

A due row is not only the sweep's. The clearing of shared rows, a co-owner's sweep, a cascade and the guard against `TRUNCATE` all go by its date.

| Option | Verdict |
|---|---|
| Skip a held erasure's sweep | Rejected on paper. The others would still take the row. |
| Write each hold into the database | Rejected on paper. A row falls due before a paused or cut-off agent has heard of the hold. |
| A table of releases | It needs a new format, which closes the database for a while. |
| **A row with a reminder is not due until the authority has said that there is no hold** | Chosen. One function wraps the date that all of these use, and the answer is saved as a negative reminder. |

In a database with a `keep` rule, the node asks before every sweep (`HoldCheck`). At first it asked only about erasures that were confirmed or had a reminder. But a restore from before the erasure takes the reminder, and may withdraw the confirmation. Any other retaining engine's sweep of due rows fails under a hold, unless it says how to spare them. At first it failed for rows that were not due too. `LostRecordTest` showed that, since everyone counts as held after a recovery.

## Costs

- A due row stays while its store is paused or cut off. If it is shared, its live owner goes on seeing it whole. Before, the agent cleared it with no sweep.
- A held erasure is swept again after 2 s, and then at doubling intervals of up to 256 s. Its `until` is the next of those times. Those sweeps owe no purge.
- Each pass in such a database costs one more commit of the authority's. That was not timed.

## Tests

`PostgresTest.holdKeptRows` has a real agent and authority. `KeptLedgerTest` has the engine's two cases, and `StoreReportsTest` an engine that cannot spare rows. `SharedRowGuardTest.norIfItFallsDueAfterTheSweep` and `OwedRowsTest.soIsOneWhoseParentDoes` now give the authority's answer before they expect the row to go.

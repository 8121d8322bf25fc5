# An erased subject's joined rows passed to the next holder of their key

## Found by

An independent tester of the PostgreSQL connector. This covers postgres-1, 8 and 9, and known-3, which came from the journal.

## How it showed

- postgres-8: Bob signed up with an erased address during its sweep. The erasure completed, and 283,617 of her rows showed as his.
- postgres-9: orders that were kept only because kept invoices refer to them went to the next holder of the address.
- postgres-1: adding `keep` to a joined table hid, and then deleted, the rows of a live customer who had an erased one's old key.
- known-3: a joined table that was restored alone gave the erased rows to the key's next holder.

## Cause

A joined row belonged to whoever its values joined at the time, and a live claim always won. Only tables with their own `keep` had stamps, and a new
stamp column dated every row before every erasure.

## Fix

- A joined table's parent has triggers (`KeyHolders`) that refuse a key with `CE004` while it leads to an erased subject's unswept rows, or before the
  sweep has recorded it.
- Every table whose rows can be kept with no foreign key to their owner is stamped. A new stamp column dates rows at the present, and then backdates
  those that have an erased owner (`Stamps`).
- After a restore or repair, joined rows under a key that has changed hands are undated, and the earlier holder's erasure is partial.
- The upgrade to format 3 looks for such rows too, leaves them in view, and has every erasure verified again.

## Test

`KeyReuseTest`, and `UpgradeTest` on a dump that release 0.2.0 made. `RandomSchemaTest` now has keys of several columns, newcomers who try erased keys
between batches, changed rules and a reopening.

## Cost

A sign-up with an erased key must retry until the sweep has passed. Each write to a table that others join runs two more triggers; that is not
measured. The format is now 3.

## What failed

`JoinedRowsTest` let a newcomer join a row that was already erased, and expected the row to survive as the newcomer's. That is this bug, so its
newcomer now joins before the erasure, and a second case expects `CE004`.

## The missing event

`CE004` at first had no audit event. It now has one with the reason `key_in_use`, which names the live subject whose write was refused.
`AroundTheFenceTest.aWriteThatTakesAnUnsweptKeyIsAudited` was expected to fail until then. Each retry costs an event, and gets `CE003` if the agent cannot take it.

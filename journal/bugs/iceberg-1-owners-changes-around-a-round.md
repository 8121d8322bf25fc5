# Four things that a table's owners did around a round

All four are fixed, and `OwnersChangesTest` failed on each before its fix.

| Bug | Cause | Rule now |
|---|---|---|
| A staged write was deleted when another of the same `wap.id` was published, or when its own publication was rolled back. | Any `published-wap-id` unpinned every write with that id. | Only the `source-snapshot-id` of an ancestor of `main` is unpinned. |
| A reopened subject's rows were deleted if the generation column was replaced before the first round. | Only the seal remembered the field ids. | A name that any of the table's schemas gives to another field is refused. |
| One turn on an older backup of the catalog made the newer state unreadable. | `Tidy` took every other seal for an earlier one. | A seal lists the last hundred that led to it, and only their files go. |
| An erased row's file stayed if the owners expired its snapshot during the wait and kept the files. | Files were listed only at the hub's own expiry. | They are also listed at each rewrite and before the wait. `Tidy` runs only after a finished round, so those lists last. |

Ordering seals by time was the other choice for the third. But a round with nothing to expire finishes at once, and would then delete the newer state's copies.

The manual states what remains. A round that finishes on a restored catalog deletes what it expires, and what either history wrote under the seals that they share.
The abandoned history's other files are orphans. A column's replacement cannot be seen if the older schemas were expired before the first round.

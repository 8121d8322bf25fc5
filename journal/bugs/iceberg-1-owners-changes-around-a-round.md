# Four things that a table's owners did around a round

All four are fixed, and `OwnersChangesTest` failed on each before its fix.

| Bug | Cause | Rule now |
|---|---|---|
| A staged write was deleted when another of the same `wap.id` was published, or when its own publication was rolled back. | Any `published-wap-id` unpinned every write with that id. | Only the `source-snapshot-id` of an ancestor of `main` is unpinned. |
| A reopened subject's rows were deleted if the generation column was replaced before the first round. | Only the seal remembered the field ids. | See lake-6 below. |
| One turn on an older backup of the catalog made the newer state unreadable. | `Tidy` took every other seal for an earlier one. | See lake-5 below. |
| An erased row's file stayed if the owners expired its snapshot during the wait and kept the files. | Files were listed only at the hub's own expiry. | They are also listed at each rewrite and before the wait. `Tidy` runs only after a finished round, so those lists last. |

## lake-5: which files may be deleted

The first fix had each seal list the hundred before it. But a round that finished on a restored catalog still deleted originals that the newer state needed, and the abandoned line's files stayed for good, with erased values in their manifests.
Nothing in a restored catalog can show that it was restored. A marker that hubs write would miss the owners' commits that no hub saw.

The storage has the evidence, since every commit leaves a metadata file that names those before it. `OtherStates` follows those names from the present state. Any file that is left over belongs to another line.
If that line's last state needs a file that is due to go, nothing is deleted until the owners give it up. The list of seals is gone.

A commit that lost a race leaves such a file too, in some catalogs. It is passed over if its snapshot id appears in the next 20 states, which proves a retry. Its age proves nothing, so any other is asked about.
The rule needs the newer state's metadata file to survive. A catalog that reuses file names, as `v7.metadata.json`, overwrites it. That is lake-7. [The next review](iceberg-2-files-that-others-need.md) closed it, and replaced the rule for lost races.

## lake-6: which generation a row has

The first fix searched the old schemas for a replaced column, and owners can expire those. A file's own columns prove nothing either, since a compaction writes nulls into the new one.
So the seal now keeps the fence point of the first round with its columns. `RowFences` takes a missing generation for 1 only if the subject was first erased after that point.
Any other such row is dead while a tombstone stands, and disputed after a reopening. The search of the schemas is gone.

# A total loss silently undid erasures

## Found by

The manual's own caveats.

## How it showed

With no archive, subjects who were erased after the backup were served again. With one, so were those of the last second or two. An unmounted archive passed for a new one.

## Cause

No surviving source had those erasures, and the stores served as soon as the authority was recovered. Erasures were refused until `hold confirm`, so nobody could repeat them first.

## Fix

- An operator's change waits for a shipment to the answering node's archive (`Flushes`).
- If the store nodes that keep their marks through a recovery are too few to vouch, no store node is started until `hold confirm`. `hold confirm --holds-only` lets erasures in before that. This needs feature level 5.
- `init` takes `--archive` or `--no-archive`. A new cluster whose hosts have a `backup_dir` must give one.
- A node records where it has archived, and does not begin again there if the cluster's folder is missing (`ArchivePlace`). `archive set` refuses a missing folder on one machine.

An erasure of which no copy survives cannot be brought back. It now takes an operator's word to serve without it.

## Cost

With an archive, an acknowledgement waits for two confirmed reads and up to three syncs there, or for 2 s at most. That was not measured. After a total loss the stores are out until an operator acts.
An operator who gives an archive up must make its folder.

## What failed

Refusing erasures while the archive fails was rejected, since the manual promises that a full or missing archive delays none. Answering "in force, but not confirmed" then remains to be tried. Requiring the choice from every `init` would have broken each script that calls it, so the others only get a warning.

## Test

`LostFactsTest`, `ClosedStoresTest`, `FlushesTest`, `WitnessesTest.anErasureThatEveryNodeHasWitnessedStillWaitsForTheArchive`, `ArchivePlaceTest`, and on a cluster `TotalLossTest`.

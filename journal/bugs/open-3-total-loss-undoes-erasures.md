# A total loss silently undid erasures

## Found by

The manual's own caveats.

## How it showed

With no archive, subjects who were erased after the backup were served again. With one, so were those of the last second or two. An unmounted archive passed for a new one.

## Cause

No surviving source had those erasures, and the stores served as soon as the authority was recovered. Erasures were refused until `hold confirm`, so nobody could repeat them first.

## Fix

- An operator's change waits for a shipment to the answering node's archive (`Flushes`). Unless some member's archive could then restore it, the answer is 503, with the change in force.
  That covers erasures, holds and every other change that needs witnesses. An archive counts only once it has a backup to replay from.
- If the store nodes that keep their marks through a recovery are too few to vouch, no store node is started until `hold confirm`. `hold confirm --holds-only` lets erasures in before that. This needs feature level 5.
- `init` takes `--archive` or `--no-archive`. A new cluster whose hosts have a `backup_dir` must give one.
- A node records where it has archived, and does not begin again there if the cluster's folder is missing (`ArchivePlace`). `archive set` refuses a missing folder on one machine.

An erasure of which no copy survives cannot be brought back. It now takes an operator's word to serve without it.

## Cost

With an archive, an acknowledgement waits for two confirmed reads and up to three syncs there, and that was not measured. While every member's archive fails, nothing is acknowledged. After a total loss the stores are out until an operator acts.
An operator who gives an archive up must make its folder.

## What failed

The first fix waited 2 s for the archive, and then acknowledged anyway. Requiring most archives was rejected, since one dead member and one failed volume would stop acknowledgements, and so would the rolling restart that turns an archive on.
The mark in a shipment cannot show what the archive holds, because it is read after the shipment's commands. Requiring the choice from every `init` would have broken each script that calls it, so the others only get a warning.

## Test

`LostFactsTest`, `ClosedStoresTest`, `FlushesTest`, `WitnessesTest.anErasureThatEveryNodeHasWitnessedStillWaitsForTheArchive`, `WitnessesTest.aChangeThatEveryNodeHasWitnessedIsNotConfirmedUntilAnArchiveHasIt`, `ArchivePlaceTest`, and on a cluster `TotalLossTest`.

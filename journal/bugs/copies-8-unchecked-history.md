# One flipped bit made a stale copy win a takeover

## Found by

An independent tester of the stores' copies.

## How it showed

One bit of an epoch's number flipped in a stopped follower's `history.json`. After the others had restarted, that copy led, and they cut 10 of 11
confirmed writes off their logs.

## Cause

A store's small JSON files had no checksum, and takeovers rank logs by that number.

## Fix

`JsonFiles` puts a CRC-32C first in every one of them, and adds it to an older release's file at the first start. A damaged history or lineage in the
log is a damaged log. A damaged disk id makes a new disk, so certificates name the old one. A damaged lineage beside the data is unknown, so a repair
sets more aside. A damaged `reached.json` keeps a replica from serving until it has caught up. A damaged `owner.json` or backup manifest stops the
start, with the way on.

A bit that flipped before the upgrade cannot be told from a true value.

## Test

`JsonFilesTest` flips every bit of a file, and `StoppedShardTest.aStaleCopyWhoseHistoryIsDamagedIsRebuiltAndDoesNotLead` runs the case. The mutant
`small-files-go-unchecked` removes the comparison.

## Cost

The files' format changes, so 0.2.0 cannot read them. A shard's only copy now stays out for any flipped bit in its history, including one that did no
harm before.

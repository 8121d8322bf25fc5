# A linked table file outlived a purge

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

A running node's table file was moved to another disk, and a link was left. A merge deleted the link, and the next purge was certified with the value still on that disk.

## Cause

The node looked for links before its own deletions, but RocksDB and Lucene delete by themselves.

## Fix

`KeptLinks` gives a link a second name before either library deletes it. No purge passes while that is there. The name is one that the engine deletes as trash, so the file goes once an operator has put it in the link's place.

## Cost

A listing of the engine's folder at each flush and merge.

## What failed or is left

A table that has already been merged away, and that only a reader still holds, can be linked and deleted between two listings.

## Test

`ForeignChangesTest.aLinkOutlastsTheMergeOfItsFileAndGoesOnceTheFileIsBack`.

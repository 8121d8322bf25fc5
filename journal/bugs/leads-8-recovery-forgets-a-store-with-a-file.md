# A recovery forgot a store for which a hub still had a file

## Found by

An independent tester who followed up a review of the design.

## How it showed

The hub's data was lost with the authority. An erasure was then complete while the service had the row.

## Cause

A recovery asked the hubs only for their remembered orders.

## Fix

Hubs list their files. A store that no other source knows is registered with no kind, so every erasure waits for it. `store add` gives it its kind and level, and `store retire` ends it. At level 4 the recovery refuses and names the file.

## Cost

A file that was left behind for a store that never joined holds erasures up in the same way. The recovery's notes name it before the operator agrees.

## What failed

A note alone would have let erasures complete. A guessed level would have put false evidence on certificates. At first `store add` refused the store as one of another kind, which only a run on a cluster showed.

## Test

`SurvivingHostingTest.erasuresWaitForAStoreOfWhichOnlyAFileIsLeftUntilItIsAddedAgain`.

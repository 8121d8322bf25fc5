# links-4: a disk that was full for a moment made a node forget a revocation

## Found by

An independent tester of cut links and full disks.

## How it showed

A token was revoked while a store's disk was full. After a later restart with no authority, the node accepted it.

## Cause

A failed save of the tokens, or of the members, was tried again only when another list arrived.

## Fix

`InsistentSave` repeats both every 250 ms until they succeed.

## Cost

None.

## What failed, and what is left

A node that restarts while its disk is still full has saved nothing, and learns the revocation from the authority.

## Test

`AuthorityFollowersTest.tokensThatCouldNotBeSavedAreSavedOnceTheDiskWorks`.

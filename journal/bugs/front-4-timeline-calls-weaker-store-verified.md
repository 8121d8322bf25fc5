# The console called a store that nobody had checked "Verified empty"

## Found by

An independent tester of the console and the weaker stores.

## How it showed

The timeline of a settled erasure said so of a vendor that was never asked, and still had the rows.

## Cause

The timeline gave every `verified_at` one label. It was written before there were weaker stores.

## Fix

It names each store's own evidence: verified, counted, attested or not checked.

## Cost

None.

## Test

`ConsoleWeakerStoresTest.theTimelineCallsOnlyAFencedStoreVerified`, in a real browser. It failed without the fix.

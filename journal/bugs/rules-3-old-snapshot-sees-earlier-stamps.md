# A snapshot from before a change of links showed erased rows

## Found by

A developer who tried a lead that the fixes for 0.5.0 had left.

## How it showed

A parent's subject column was changed from Bo's to Ann's. After Ann's erasure, an older transaction could still read its children.

## Cause

That snapshot has the earlier stamps, which name Bo.

## Fix

Such an attach makes the schema `cenotaph_rules` anew. A snapshot that lacks a fence, and cannot see that schema, gets `40001`.

## Cost

One look-up for each statement whose snapshot lacks a fence.

## Test

`DriftTest.aSnapshotFromBeforeAChangeOfLinksShowsNoRowThatIsErasedByTheNewOnes`

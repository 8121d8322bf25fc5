# A search store's split fell behind its writes

## Found by

An independent tester of the system's limits.

## How it showed

At 26,000 writes a second, no copy of a search store of 650,000 rows was clean after 200 s.

## Cause

The cleaning sought each subject's term three times in every segment, and opened a fresh reader for each removal. It also rested half of the time on an idle node.

## Fix

The walk of [limits-1](limits-1-split-of-a-large-subject.md) reads each segment once, in order. A cleaning rests only while its copy has had a write in the last second.

## Cost

None.

## What failed or is left

A cleaning still begins again after a crash, and reports no progress.

## Test

`LargeSubjectTest.sheddingOneRemovesNoMoreInAStepThanWasScanned` covers the walk. No test times it.

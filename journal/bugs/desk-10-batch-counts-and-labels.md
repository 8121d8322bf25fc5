# Counts and labels of batches were wrong in small ways

## Found by

An independent tester of the web console.

## How it showed

A growing batch was not marked, a request counted in two batches, an approver's name was lost after a lift, and two messages were badly worded.

## Cause

A batch did not record which requests had moved on, and a new batch did not inherit the approval. The rest were omissions in the console.

## Fix

A batch counts those requests as `moved`, and passes its approver on. The console has the mark and the wording.

## Cost

The first two need feature level 5.

## Test

`BatchRoutesTest`, `ConsoleBrakesTest.aBatchSaysThatItGrows`, `ConsoleBrakesTest.aStaleReopeningSaysWhatTheConsoleCanDo`, `ConsoleBrakesTest.aFailedRefreshIsToldInTwoSentences`

# Following a file into the list missed subjects that were requested before

## Found by

An independent tester of the console, in Chromium.

## How it showed

They were not in the list, though one was still held.

## Cause

The link searched for the file's ticket, and an earlier request keeps its own.

## Fix

The tab keeps the ids that the file led to, and the list and its export show exactly those.

## Test

`ConsoleAnswersTest.aFilesListHasTheSubjectsThatWereRequestedBefore`.

## Cost

That list lasts only in its tab, until the next file, and has no filters. Each held request on a page is one call.

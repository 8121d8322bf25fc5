# Eight searches for a frequent word crashed a search node

## Found by

An independent tester of the clients and engines.

## How it showed

With 30 MB of rows not yet indexed, eight searches for a word that fills them ended in `OutOfMemoryError` at the default heap.

## Cause

Each query inverts the unindexed buffers for itself, at about 20 bytes for each occurrence of its words, and nothing bounded that.
A prefix that matches many distinct words had no bound either.

## Fix

A query may take a 256th of the heap for each buffer, counting words and occurrences. Beyond that it has the buffers indexed, and
searches the index alone. What enters the buffers after that was written after the query began.

## Test

`TextIndexTest.aQueryThatNamesTooMuchOfTheBufferHasItIndexedInstead`.

## Cost

Such a query waits for a segment to be made, which queries share. Not measured.

## What failed

A budget that queries wait for was set aside: they wait inside the gate, where they hold up erasures.

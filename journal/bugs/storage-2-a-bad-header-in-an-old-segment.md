# A bad header in an old segment costs recent writes

## Found by

An independent tester of the store nodes' core.

## How it showed

One bit made the whole log unreadable, and the repair dropped 20 sound writes.

## Cause

Opening the log failed on the first bad header or missing file.

## Fix

A header is accepted if the first frame's checksum shows that the file belongs. Any other bad or missing segment fails only the readers that reach it.

## Cost

A missing old segment is noticed by the next purge, and no longer at the start.

## Test

`WriteLogTest.aBadBitInASegmentsHeaderCostsNoRecord`, `WriteLogTest.aMissingSegmentIsReported`.

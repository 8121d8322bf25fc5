# A primary whose data disk hung was never replaced

## Found by

An independent tester of the stores' copies.

## How it showed

Reads or uploads hung for 40 s with no takeover, and the node said that it served. On a full disk uploads got 500 for ever.

## Cause

`Fitness` watched only the log's syncs.

## Fix

A primary hands over, and is not ready, when its engine or an upload has stood still for 4 s. A failed write of an upload stops the node, as one of
the log does.

## Test

`BadDiskTest.aPrimaryWhoseEngineHangsIsReplacedAndSaysSo`. The tester's script passes, with a takeover within 6 s.

## Cost

An engine that stalls for 5 s on a sound disk costs a takeover too.

# The fix for a job's order made a large job run twice

## Found by

An independent tester of the core, who tried to break that fix.

## How it showed

With no fault, a job that added 50,000 rows to an append log wrote about 500 a second, outlasted its minute, and was handed out
again.

## Cause

Each write of a line waited for the one before it, and so paid a round trip and a sync.

## Fix

The writes that wait in a line go together, up to 512 in one batch, which a node admits or turns away as a whole. They are sent
again only if none behind the first failure was stored. A batch can still be split when the client resends it after a takeover. If
its first part is then turned away and its second stored, the job fails and is handed out again, rather than finish with its rows
out of order.

## Test

`WorkersTest.theWritesThatWaitInALineShareBatchesAndKeepTheirOrder` and `aWriteIsNotRetriedBehindALaterOneThatWasStored`.

## Cost

In that rare case an append log has a row twice, as after any failed job. `WorkersTest.aJobOutlastsATakeoverThatSplitsItsBatch`
shows the failed job, and is expected to fail.

## What failed

The first fix wrote "Not measured" under its cost. The cost was a new bug.

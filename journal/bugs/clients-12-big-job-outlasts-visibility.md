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
again only if none behind the first failure was stored.

## Test

`WorkersTest.theWritesThatWaitInALineShareBatchesAndKeepTheirOrder` and `aWriteIsNotRetriedBehindALaterOneThatWasStored`.

## What failed

The first fix wrote "Not measured" under its cost. The cost was a new bug.

## A batch that a takeover split

The client resent sixteen writes as a probe, and then the rest. If the probe was turned away and the rest stored, the job failed and ran again, so an append log could have a row twice.
A resend now keeps a job's batch in one message, so a probe can have up to 512 more writes.

That alone did not pass the test. A stream can break when only the batch's first writes have been answered. Those ended at the next `Overloaded`, while the others were in doubt and were sent again.
A write now stays with the later ones of its batch for as long as they are in doubt. The test is `WorkersTest.aJobOutlastsATakeoverThatSplitsItsBatch`.

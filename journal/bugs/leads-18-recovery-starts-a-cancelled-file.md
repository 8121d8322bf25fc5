# A recovery started the rest of a file whose cancellation was in doubt

## Found by

An independent tester who followed up a review of the design.

## How it showed

Of 6,000 requests, 5,000 were held and 1,000 were carried out.

## Cause

One command withdraws 5,000 requests, and the recovery read only those withdrawals.

## Fix

Every waiting request of a batch that a tail or a fork has cancelled is in doubt.

## Cost

Each request gets its own hold and its own line in the notes.

## Test

`RecoveredBrakesTest.noRequestOfABatchWhoseCancellationIsInDoubtStartsByItself`.

# A recovery turned a count into `not_checked`

## Found by

An independent tester who followed up a review of the design.

## How it showed

The certificate of a subject who had been reopened changed after a recovery that lost nothing.

## Cause

Evidence was protected only while its confirmation was not in doubt, and a recovery doubts them all.

## Fix

From level 5 it is protected unless it has lapsed.

## Cost

None. A count that no surviving disk or backup has is still lost.

## Test

`TestimonyTest.aRecoveryDoesNotTurnACountIntoNotChecked`.

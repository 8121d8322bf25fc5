# A recovery dropped the orders that only the hubs knew

## Found by

An independent tester who followed up a review of the design.

## How it showed

After a restore, a paused service was swept again. An answer of `old` that had been corrected to `new` came back, and a live customer's rows were deleted.

## Cause

Hubs did not save their stores' directives, and a recovery asked only nodes that are named after the store.

## Fix

Hubs save each store's pause and limit, and `SurvivingOrders` takes the latest. A recovery ends every answer of `old`, and every answer of `new` if commands may have been lost.

## Cost

An operator may have to answer again. A store's chosen hub is still taken from the base alone.

## What failed

Merging the answers was rejected on paper, because the correction may have reached no hub.

## Test

`SurvivingHostingTest.aPauseStands` and `anAnswerOfOldThatWasCorrectedDoesNotReturn`. `FieldFatesTest` fails for a saved field whose fate in a recovery is not declared.

# A change of a published table's links stopped its subscription

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

The subscriber failed for ever with "missing replicated columns", so no later erasure completed.

## Cause

The change writes rows that have both the old stamp and the new one, and no subscriber has both.

## Fix

`attach` refuses it on either side, and says how to subscribe again. It also refuses a new mention by a join, whose rows would be sent
before they have their stamp.

## Cost

Such a change needs a new first copy.

## Test

`PublishedLinksTest.neitherSideMayChangeTheLinksWhileRowsFlow`.

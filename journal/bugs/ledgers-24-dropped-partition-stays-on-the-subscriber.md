# A publisher's dropped partition kept erasures partial with no reason given

## Found by

An independent tester of PostgreSQL.

## How it showed

The subscriber kept the row, and said only that the verifier had found one.

## Cause

A subscriber leaves its subscribed tables to their publisher.

## Fix

Once the publisher's marker has come, the sweep names the table and the remedy. It does not delete the rows itself, since a kept row can fall due a moment earlier there than on the publisher.

## Cost

None.

## Test

`SubscriberTest.itNamesATableWithRowsThatItsPublisherNoLongerHas`

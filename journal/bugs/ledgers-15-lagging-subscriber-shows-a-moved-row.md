# A lagging subscriber showed a row that had moved to the erased subject

## Found by

An independent tester of PostgreSQL.

## How it showed

An index build held up the subscription. The subscriber showed the order as the guest's after the acknowledgement.

## Cause

Its lease did not depend on its subscription.

## Fix

It serves only while it has its publisher's marker of each fence, if its rows can move.

## Cost

See [the rule for servers that lag](../postgres-servers-that-lag.md).

## Test

`SubscriberTest.itClosesWhileItMayLackAMoveToAnErasedSubject`

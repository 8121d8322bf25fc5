# The Java client took a follower's count for the store's

## Found by

An independent tester of the connectors and clients. Only the script's name survives, so it was shown again by a test, and not on real nodes.

## How it showed

`count` and `countEach` went to whichever copy the client took for the primary, and a former primary answered from its own rows.

## Cause

Any copy answers a count, so nothing told the client to go elsewhere.

## Fix

A count that names no copy asks for the primary, and is then a read like any other.

## Test

The client's `TakeoverTest.aCountIsNotLeftToAFormerPrimary`, and `RoutingTest.aFollowerLeavesACountThatIsForThePrimaryToThat`.

## Cost

Such a count waits through a takeover. Both requests gain `on_primary`.

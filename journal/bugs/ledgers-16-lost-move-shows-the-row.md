# A row whose move a failover lost showed after the acknowledgement

## Found by

An independent tester of PostgreSQL.

## How it showed

The erasure was partial, and the order showed as the guest's. This was the known limit L13.

## Cause

Only a lost move to a subject who was erased already closed the database.

## Fix

After a failover or a restore, the next erasure closes it. Two narrow cases are still open, and one has a marked test.

## Cost

See [the rule for servers that lag](../postgres-servers-that-lag.md).

## Test

`LostMovesTest.anErasureClosesAPromotedServerButNotOneThatHasOnlyCrashed`

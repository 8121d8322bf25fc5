# A kept row that is copied without its stamp is never anonymized

This is partly open. [brk14-1](brk14-1-stamps-after-their-fix.md) has its finder, cause, fix and tests, and what remains.

## Ended in 0.4.0

A row cannot enter a new partition without its stamp. One case is a limit: a co-owner who reads a kept row and saves its values as a new row
has written a new row of their own, and nothing in a database can tell that from any other. The sections above describe the connector before
[owners were stored on the row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `OwedRowsTest.aKeptRowWithNoPrimaryKeyIsStillOwedInANewPartition`.

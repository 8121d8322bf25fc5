# A row is anonymized after its parent moves under a shared key

This is partly open. [pg9-1](pg9-1-dates-of-joined-rows.md) has its finder, cause, fix and tests, and what remains.

## Ended in 0.4.0

A move gives a row only its new parent's live owners. The sections above describe the connector before [owners were stored on the
row](../postgres-stamps.md), and some of their tests have been [replaced](../postgres-tests.md).

Tests: `OwedRowsTest.evenBeforeTheFirstSweep`.

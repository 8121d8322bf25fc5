# After SET NOT NULL, an anonymized row kept the erased address

## Found by

An independent tester of the PostgreSQL connector, who worked as an app.

## How it showed

The erasure was complete, and the row showed with the address.

## Cause

The sweep skipped a linking column that could not be null, and only `attach` refused that.

## Fix

`attach`'s checks run again before any batch or count. See [the rule](../postgres-rules-after-migrations.md).

## Cost

See there.

## Test

`DriftTest.noSweepOrCountGoesByARuleThatAttachWouldNowRefuse`.

# The more erasures failed, the later the alert came

## Found by

An independent tester of the core.

## How it showed

An app's trigger made 20,000 PostgreSQL erasures fail. There was no alert after 60 s, where the runbook says about 13. None had had
more than two attempts.

## Cause

An alert needs one erasure's eighth failure, and all that were due took turns.

## Fix

The erasure that has failed most goes first whenever it is due.

## Test

`SagaTest.oneOfThousandsThatFailIsRetriedOnTimeSoThatAnAlertIsRaised`, which fails without the fix.

## Cost

None. That erasure still waits for the pass under way, so on a busy machine the tester's script saw the alert after 40 s.

## What failed

The saga's tests had sweeps that take no time, so no line ever formed in them.

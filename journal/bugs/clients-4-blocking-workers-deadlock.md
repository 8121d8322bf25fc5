# Workers with a blocking handler deadlocked

## Found by

An independent tester of the clients and engines.

## How it showed

Eight handlers on a pool of eight threads each joined a write. The rows were stored, and nothing was ever acknowledged or logged.

## Cause

A write's future was completed on the handlers' executor, all of whose threads were waiting for one.

## Fix

Futures and retries run on the common pool, which is also the default executor.

## Test

`WorkersTest.handlersMayBlockEveryThreadOfTheirExecutor`.

## Cost

A stage that is chained on a write no longer runs on the app's executor unless the app says so. The changelog has that step.

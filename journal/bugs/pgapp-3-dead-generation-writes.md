# A job that carried an erased generation could write any row with a live owner

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

After `carry('ann', 1)`, a job refilled her cleared column under a joint account, and changed and deleted her kept transfers.

## Cause

A carried generation was compared only with the live owners of the row that was written.

## Fix

`admit_declared` judges every generation that the transaction has declared, after each row that it writes. It keeps its verdict
until there is a new fence, so a batch for many subjects is not quadratic.

## Cost

One more index probe for each row of a transaction that has called `carry`. A batch that carries an erased subject can write for
nobody, until it rolls back to before that call. `StaleWritersTest` expected the opposite, and was changed.

## Test

`DeadGenerationsTest.oneThatCarriesTheErasedGenerationWritesNothing`

# 100,000 failing erasures stopped a node from taking any other

## Found by

The developers, who had noted it in [kept rows](../kept-rows.md).

## How it showed

In a test of the participant with a scripted authority, 100,500 subjects kept failing, and two healthy ones that came later were not confirmed. It was not run on real processes.

## Cause

Each failing or huge erasure was held in memory, and the bound on that memory stopped all new work.

## Fix

New work is always taken. Of an erasure that finds no room only the position is kept, and it is read from the fence log again, in rounds 26 s apart or on `retry`.
Failing ones may take half of the room, so that a new huge subject is not parked behind them.

## Test

`SagaTest.norDoMoreFailingSubjectsThanTheNodeKeepsInMemory`.

## Cost

Past 50,000 failing erasures, a further one is first retried after up to 26 s, not 0.1 s. If a parked erasure had removed rows, the counts up to it are reported as lower bounds.
Scattered parked positions still cost a range each, as they already do in the node's progress.

## What failed

My first test passed its check on the old code, because the healthy subjects arrived before the bound was reached.

Failing erasures also [delayed healthy ones](known-19-failing-erasures-delay-others.md).

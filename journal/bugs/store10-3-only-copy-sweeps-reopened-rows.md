# An only copy that lost its log swept a reopened subject's rows

## Found by

An independent tester of the core suspected it from the code, and a developer reproduced it on a real cluster.

## How it showed

Ann was erased, reopened and written again. The authority was put back to before the reopening, and her store's only copy lost its log and spool folders. It started before another store showed its mark. After the recovery and `accept-loss`, Ann was live with none of her 5 rows, and there was no alert.

## Cause

The node's fences and its mark were in the lost folders. The authority said that the data's progress did not fit its fence log, and the node only dropped that progress. It then swept every generation of a subject whose tombstone seemed to stand.

## Fix

A built-in store hides every generation of an erased subject, but deletes only through the tombstone's (`NewerRows`). The sweep and the patrol both obey that. The verifier still counts every generation, so a newer row keeps its erasure partial and raises an alert. The node leaves quarantine once the older rows are gone and any confirmation is withdrawn.

An operator ends it by reopening the subject or with `delete-newer-rows`. A reopening normally needs a complete erasure, so it no longer waits for copies that have only newer rows left. An order to delete is dropped once the store confirms. If it stayed, it would take the rows of the next forgotten reopening.

The first fix stays as well: a built-in store whose progress fits neither its own fence log nor that of an authority that was never recovered stays `diverged`.

Such a node also no longer starts. Having lost its mark, it [cannot vouch](../witness-before-answering.md) for the old disks.

## Test

`NewerRowsTest` on a cluster, three cases in `SagaTest`, and the mutant `sweep-deletes-newer-rows`.

## Cost

A row that is planted with a future generation needs an operator. Until then the patrol runs at its hurried pace, as it does for any open lapse. An external store still deletes every generation, because its rows need not carry a true one.

## What failed

The first fix alone left two cases open. Once an authority has been recovered, foreign progress may be [from a history that was given up](ops-1-reused-ids-inherit-progress.md), and must be swept. And a reopening enters the progress up to several seconds late, so data that stopped sooner shows nothing. Both tried to infer the loss from bookkeeping, while the row itself is the evidence.

Stopping the sweep at the tombstone was first rejected because it [left the same rows to the patrol](core9-3-rebuilt-copy-sweeps-reopened-rows.md). The answer was to bind the patrol too. Stopping the whole node for such a row was rejected, because one planted row would then take a shard down.

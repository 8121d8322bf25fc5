# A certificate said "nothing found" after a restore (history-5, operator-8)

## Found by

Two independent testers: of recorded histories, and of the operator's tools.

## How it showed

An erasure waited at a paused store. A purge, or a scrub, then took the subject's rows from the log or the backup. After a clean
stop and a restore, the signed certificate said `nothing_found` with an exact count of 0, for a subject that had had rows.

## Cause

A clean stop handed "my counts are whole" to the next incarnation, whatever data that started on. Only a refused replay took it
back, and nothing was left to refuse.

## Fix

A clean stop writes a mark into the progress, which every store saves with its rows: a hash of the cluster, node, shard and
incarnation. The next incarnation takes the counts over only if its data has that mark. So a restore, a reseed, a wipe and any path
not yet thought of all give "not exact".

## Test

`SweepCountsTest.aCleanStopHandsNothingOnToOtherData`.

## Cost

One more sync at a clean stop. Erasures that are open across the upgrade have inexact counts, since the old release left no mark.

## What failed

The incarnation's number alone would not do: a replica that is reseeded gets its primary's progress, and the two numbers can be
equal. A random number needed a new field in the protocol. The tester's sketch for operator-8, comparing the purge mark with the
progress, covers the scrub and not the purge.

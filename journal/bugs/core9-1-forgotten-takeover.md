# Two copies cut off confirmed writes for a deposed primary

## Found by

An independent tester of the core.

## How it showed

A primary froze, and the other two copies confirmed 20 writes. The authority was put back to before that takeover, the two restarted, and the primary woke. Both followed it and cut the 20 writes off their logs.

## Cause

A copy that started took its epoch from the authority alone, though its own log named a later one.

## Fix

A copy starts in the latest of three epochs: the authority's, its log's and that of its commit mark. It leads only in an epoch above the last two, so its log never has one number twice.

## Test

`ForgottenTakeoverTest`, and the tester's script.

## Cost

None.

## What failed

Refusing barriers once the rollback is found (core9-4) would not do alone. A follower cuts its log without a barrier, and the finding may come later.

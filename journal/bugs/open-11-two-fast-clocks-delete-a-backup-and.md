# Two fast clocks delete a backup, and a half-moved shard needs hand work

## Found by

A review of the manual's caveats and of this journal.

## How it showed

Both were known from the code.

## Cause

A start on two fast clocks looks like a long stop. A repair could fetch only from replicas.

## Fix

A stop of over an hour does not count towards a set-aside backup's retention. A repair fetches from the other end of a move, as [the rule on deletions](../proof-before-deleting.md) describes.

## Cost

Such a backup outlives its first listed expiry by the length of the stop.

## Test

`BackupsTest.aSetAsideBackupOutlivesAStartOnAFastClock`, `SalvageTest`.

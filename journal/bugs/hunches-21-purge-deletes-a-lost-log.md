# A purge deleted 99 whole, confirmed writes

## Found by

An independent tester who ran the suspicions from a reading of the code.

## How it showed

One bit flipped in a frame of 100 writes. After `accept-loss` the other 99 were whole in `lost-TIME/`, until an unrelated erasure's purge deleted that folder.

## Cause

Every purge deleted the remains of lost logs, since it could not rid them of erased rows.

## Fix

`LostLogs` keeps them as backups that are set aside are kept. Certificates list them, moves and splits wait for them, and they go at the end of the backups' retention or when an operator deletes them. A repair names the folder. It deletes a log at once only if it has kept every write of it.

## Cost

Erased bytes can stay in such a folder for one retention, and no scrub reaches them. The certificate says so.

## What failed or is left

Keeping them for ever was the first idea. It would leave erased bytes with no date, which no other file of a node does.

## Test

`LogRemainsTest.aLogWithWritesThatNoRepairCanReadOutlivesPurgesAndIsListedUntilItIsTakenAway` and `aLogOfWhichEveryWriteWasAddedIsDeleted`.

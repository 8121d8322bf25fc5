# A failed backup blocks an append log's purges

## Found by

An independent tester of full disks and cut links.

## How it showed

After one backup on a full disk, later backups and purges failed though there was room.

## Cause

A new segment whose header could not be written kept its name.

## Fix

It is deleted.

## Cost

None.

## Test

`NewSegmentTest`.

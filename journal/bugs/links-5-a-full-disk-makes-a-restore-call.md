# A full disk makes a restore call a backup damaged

## Found by

An independent tester of full disks and cut links.

## How it showed

The command advised moving a sound backup away.

## Cause

Every failure to read counted as damage.

## Fix

A lack of space, quota, memory or file handles is passed on as it is. Java and RocksDB show those only by their text.

## Cost

None.

## Test

`RowDamageTest`.

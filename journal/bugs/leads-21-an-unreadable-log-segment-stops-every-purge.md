# An unreadable log segment stops every purge

## Found by

An independent tester who ran leads that had only been read.

## How it showed

An erased value outlasted its deadline, with no alert.

## Cause

Only a failed checksum marked a segment as damaged.

## Fix

A failed read does too. The segment goes only after a backup of sound rows.

## Cost

A passing read error costs that backup.

## Test

`WriteLogTest.aSegmentThatAPurgeCannotReadCountsAsDamaged`.

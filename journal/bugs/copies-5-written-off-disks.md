# Written-off disks answered counts, served again, or were never wiped

## Found by

An independent tester of the stores' copies. This covers copies-5, copies-11 and copies-12.

## How it showed

A written-off follower counted 20 rows of a subject whose erasure was complete. Two copies that were written off together stayed in sync, unwiped. A
disk that its replacement had written off came back and served.

## Cause

A read looked for a write-off before its barrier, which is what brings the news. A primary with no follower in good standing kept both others in the
set. The authority compared a disk's id only with the present copy's.

## Fix

Reads and counts look again inside the gate. The set keeps one written-off follower at most. A start on a disk that is written off and unwiped is
written off again, unless it is the shard's last copy.

## Test

`StoppedShardTest.aCountIsRefusedIfItsOwnBarrierTellsOfTheWriteOff` and `twoCopiesThatAreWrittenOffTogetherAreWipedInTurn`, and
`WriteOffTest.aReplacedDiskThatComesBackStaysWrittenOffUntilItIsWiped`. The tester's three scripts pass.

## Cost

`StartRequest` gains `keeps_write_off`, so that starts which 0.2.0 logged replay as before.

# A restart of the sound follower ended the full one

An independent tester of the fix for [open-21](open-21-a-write-that-fills-the-disk-ends.md) found it. A nearly full follower rested only while the other kept up. When that one restarted or paused,
the full one was sent its whole backlog, filled its disk and exited.

A follower that is nearly full now catches up on about a megabyte at most. That lets copies which are all full serve again after a restart. The cost is that the shard
waits for the sound follower, or for room, even if the backlog would have fitted. The test is `BadDiskTest.aFullFollowerIsNotSentItsBacklogWhileTheOtherRestarts`.

The same tester suspected a rebuild, which a follower needs once it has rested for long. It would have fetched a whole backup onto the full disk.
It now waits for room, and says so (`BadDiskTest.aFullCopyIsRebuiltOnlyOnceItHasRoom`).

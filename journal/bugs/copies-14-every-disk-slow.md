# Open: a shard can take several epochs when every disk is slow

`TakeoverTest.aShardDoesNotKeepMovingIfEveryDiskIsSlow` passes on its eight seeds. Run on 400, it failed on 14. Two of those had a second hand-over for a slow disk. In the others, one hand-over seemed to cost two or three epochs.

One cause was found: the successor's log could be shorter than the other follower's, so it claimed an epoch and passed the shard on. A slow primary now yields only to the follower that is in front. Some seeds still fail, and their cause is not known.

`SlowDisksTest` searches for such a seed, and is expected to fail.

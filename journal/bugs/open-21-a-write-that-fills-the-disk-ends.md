# A write that fills the disk ends the node (narrowed)

A review of the manual's caveats and of this journal listed it. A node exited when its log met a full disk, since nothing turned writes away beforehand.
Three copies hold the same rows, so they would fill up and exit together.

## Fix

A copy is nearly full while a disk lacks room for the node's unflushed log, its next segments and a reserve. From level 5 it raises `disk_full`, and followers tell their primary.

- A primary that is nearly full hands over to a follower with room.
- A follower that is nearly full gets no frames while the other takes them. It leaves the in-sync set, goes on sweeping, and catches up once it has room.
- If the only copy or both followers are nearly full, writes get 429 and deletes go on.

On a file system that copies on write, the spool's mark is written and not mapped. That was not run on such a file system.

## Cost

Up to 256 MiB of each disk stays unused.

## What failed or is left

The first fix had a full primary of three answer 429 and keep its shard ([guard-1](guard-1-a-nearly-full-primary-keeps-its-shard.md)).

A merge of RocksDB or another program can still use up the reserve, and the next checkpoint then ends the node. After a failed flush or sync the engine's state is unknown,
so going on would mean to close it unsaved and open it again, which is a restart inside the process. That was not built. Retrying only the checkpoint was rejected on paper. Purges, splits and replicas go on as soon as it returns, and the sweep journal ends the node on the same full disk. A ballast file would not help, since the other program would take that room too.

## Tests

`DiskRoomTest`, and two cases of `BadDiskTest`. `FullDiskTest` is expected to fail.
In one run on a real file system with 200 MiB free, an only copy's 61st write of 1 MB got 429. The node outlived its next checkpoint, and took writes again once there was room.

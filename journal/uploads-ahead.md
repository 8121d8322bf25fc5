# A large value goes to the followers ahead of its frame

## The problem

A log commits in order. A value of over 1 MiB used to leave for the followers only once its record had an offset. Every later write then waited while a follower received it, read it again and synced it.

One Python caller wrote rows of 200 bytes to a blob store with three copies, while another uploaded a value five times a second at most. The figure is the small writes' typical longest wait for each upload.
There is one run of each on 8 cores and the disk of a busy machine, whose load was 93 before and 32 after. So only the large differences mean anything.

| Upload | A small write waits, before | After | The upload takes, before | After |
|---|--:|--:|--:|--:|
| Empty | 12 ms | 8 | 5 ms | 3 |
| 4 MiB | 27 | 10 | 54 | 59 |
| 64 MiB | 257 | 33 | 654 | 730 |

## Options

| Option | Verdict |
|---|---|
| Let small writes commit ahead of the large one | A follower's log would have a hole, and every rule of takeovers assumes that it has none. |
| Send the value once it is whole, and then log it | The upload would pay for two transfers in turn, as it did. |
| **Send each piece on as it arrives, and let the frame name the value** | Chosen. |

## How it stays safe

Nothing depends on it. The primary waits until one follower has the whole value, and 50 ms more for the other. It names the value once, and only to a follower that has confirmed it.
A follower that no longer has it drops the stream, and the next stream carries the bytes. It still checks the file against the record's checksum, which is probably most of the remaining 33 ms.

The value reaches the followers before the gate has judged it, so it may be an erased subject's. A follower refuses pieces that its tombstones cover, a purge deletes those that it holds,
and any other goes 10 s after its last piece. A follower whose disk is nearly full takes none.

## What it does not change

`large-blobs.json` sends only blobs to its blob store. Its other stores' p99 of 53 ms comes from [sharing a disk](bytes-to-the-disk.md#large-blobs) that takes 600 MB/s.

The simulation does not forward values, so it tests only the path that carries the bytes.

# Blobs: the file system as the only record

## The problem

Ids and keys have up to 128 characters, including `/` and `..`, and a file name has 255 bytes. A subject of 2,000 blobs
must be swept quickly, and a flush must not sync more than changed.

## Options

| Option | Verdict |
|---|---|
| Metadata in RocksDB, files named by offset | Not built. A crash can leave the two apart, and a file with no entry would escape a verifier that trusts the entries. |
| Hashed names, with the key in a header | Not built. A value is handed out as a whole file, and a listing would have to open each one. |
| Percent-encoded names | Up to 384 characters, and keys that differ in case collide on some file systems. |
| **Base32hex names that carry key, generation and offset** | Chosen: at most 245 characters, and a folder listing is all that a sweep or count needs. |

The price is that finding a key means listing its folder, so sorted listings are cached for writes and reads. The sweeper
and the verifier do not use that cache.

## Figures

A throw-away program wrote 15,000 blobs of 1 to 64 KiB, on ext4 mounted with `discard`. The 32-core virtual machine was
**shared**, and each figure is one run.

| | First version | Now |
|---|---|---|
| Sweep about 2,000 flushed blobs | 726 ms, one unlink at a time | 84 ms, on 16 threads |
| Sweep 100,000 absent subjects | 1,322 ms, with `Files.notExists` | 699 ms, with `File.exists` |
| Verify 100,000 absent subjects (same code, so this is the noise) | 825 ms | 436 ms |
| Write a blob | 125 µs | 114 µs |
| Flush all 15,000, on 16 threads | 1,448 ms | 1,589 ms |

The guess that unlinking is cheap was wrong: each took about 370 µs. The gain from `File.exists` is within the noise.
It cannot tell an error from absence, so only the sweeper uses it. The verifier looks inside unless the folder is surely absent.

Large blobs are copied on the engine loop, not linked from the write log, which may be on another disk. That was not timed.

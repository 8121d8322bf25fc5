# Keeping records as bytes until they are in the engine

## The problem

The primary already kept writes as bytes from the socket to the log. Everything after the log made objects. An earlier profile of `main.json` had given
no reason to change that, because at 200,000 writes/s the cost of messages hides the cost of rows. `log-only.json` shows the rows.

These are the shares of the store nodes' CPU in one overloaded run of it, by async-profiler, on a busy machine:

| Work | Share |
|---|--:|
| Engines: the subject index 10%, `pwrite` 4%, encoding 4%, and the rest | 26% |
| The nodes' loops, of which a fifth judged followers' records again | 15% |
| Compilers | 15% |
| Collectors | 13% |
| Logs | 11% |
| Sealing segments | 9% |
| Followers reading and decoding their logs | 5% |

Decoding itself was only 3%. Its cost was in the collectors. A follower made about seven objects of each record, and they waited for a barrier and
for the engine. So every young collection copied them, and the further the engine fell behind, the more there was to copy.

## What changed

- `Records` is a list of changes that is still a list of frames. One cursor reads it for the purge, the follower's check, the gate and the engine.
  The gate asks for objects only for subjects that have a fence. If one of those must be refused, the batch takes the old path.
- The append log and the key-value engine copy each row out of the frame. The other engines make their objects on their own thread, where they die young.
- A run in the append log's index takes 32 bytes, and not 64. Sealing sorts by radix, and builds the index as an array of longs.
- A message that carries writes in bulk is parsed in place. That is one copy on arrival, where there were three.
- The log puts its frames together in one buffer, and not in a new array for each sync.

No file's bytes changed. The old and new code wrote index files with the same checksums for the same million rows.

## What each part gains

One engine alone took 4.8 million rows of 200 bytes from frames, with folders in memory and the compiler settings of a crowded node.
These are CPU counts from a busy machine, with the two builds running side by side. There were two runs of the append log, and one of the other.

| For each row | Before | After |
|---|--:|--:|
| The append log's thread, ns | 868, 989 | 569, 736 |
| Its sealer, ns | 168, 241 | 96, 162 |
| Its allocation, bytes | 545 | 133 |
| The key-value engine's thread, ns | 1,442 | 1,238 |
| Its allocation, bytes | 653 | 378 |

The whole change ran on a quiet machine, as `testing/bench/kafka/compare cenotaph 700000` with folders in memory. This is **one run each**.

| | Before | After |
|---|--:|--:|
| Stored a second | 630,255, and 583,090 writes failed | 699,662, and none failed |
| p50 and p99, ms | 328 and 5,431 | 6.3 and 40 |
| Server CPU-s a million | 12.4 | 10.3 |
| Cores: collectors | 0.80 | Under 0.05 |
| Engines | 1.65 | 1.36 |
| Followers' reading and decoding | 0.35 | 0.19 |
| Sealers | 0.32 | 0.17 |
| The nodes' loops | 1.06 | 1.55 |

The loops took more, probably because a node that keeps up has more and smaller rounds. Parsing in place and the log's buffer were not measured apart.

## Mistakes

- The first version of the new sealer left out the checksums of long runs. The comparison of files and the engine's tests both showed it.
- Parsing in place let a few writes keep a large message alive, if a caller padded it with an unknown field. The gate charges only for the writes.
  Such a batch is now copied out.

## Left alone

| Option | Why not |
|---|---|
| An index that only appends hashes, and sorts them in chunks | The index is still two fifths of the engine's time, and most of that is cache misses. But a sweep trusts that a run has one subject, and only comparing names makes that exact. |
| Skipping a follower's first look-up of each subject when it holds no newer fence than the primary did | It is under 2% of the CPU, and would add a rule about fence histories. |
| A cache of the append log's records, against one `pread` for each row of a page | In a profile of three stores at half of `main.json`'s rates, those reads took 0.04 of 2.45 cores. |
| Mapping the records' files | A purge could not free a file that is still mapped. |

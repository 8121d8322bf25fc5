# Erasures in bulk

## The problem

Set-up must complete 100,000 erasures a second on 22 nodes, and did 35,000. Each store node handles every fence, so a
microsecond on a node is 19 on the machine: the budget was about 8 µs a node and 30 µs on each member of the authority.

All runs erased 3M or more subjects with UUID ids and no rows, on a 32-vCPU virtual machine. Each figure is one run.

## What the profiles showed

| Cost | Share | Change |
|---|---|---|
| Reading each tombstone back from the file, for the sweep and again for the count, to see whether its subject was reopened | 37% of a store node | Ask the index whether a later fence could be the subject's |
| Asking the index, which misses the cache | 15% of what was left | Do not ask if nobody has been reopened since |
| A shard's receipts came as thousands of ranges, each a row in RocksDB. Other shards' positions were ready at once, and left with the other lane's receipt, without the sweeps between them. | Two thirds of the time that applied commands | They join the progress with their own batch |
| Looking at every waiting id after every receipt | 14% of an authority node | A wait for over 256 ids is looked at every 50 ms |
| A file look-up for each absent subject in the blob stores | 40% of those nodes | Gone with [packs](blobs.md) |

| Step | Machine | Erasures a second |
|---|---|--:|
| Packs only, with 40,000 in flight | shared | 35,000 |
| The index, the receipts, a cheaper [fence log](fence-log.md), and 160,000 in flight | nearly idle | 122,000 over 4M |
| All of the above | nearly idle | 150,000 over 40M |

The first 100,000 still take about 3 s, because all 22 JVMs meet the path cold.

## More in flight made a slow machine slower

Starved of cores, the cluster completed nothing for 15 s, and its authority was busy. The client hedged each late call of
10,000 subjects, and a repeat cost a RocksDB seek for each of them, to learn that this call had made it. And a node that had no
answer in 40 ms asked the next member for the same 8,192 fences. A repeat now costs one seek for each command that it meets,
a node doubles its patience with each lost turn, and set-up keeps less in flight on fewer cores. That starved run was not repeated.

## Why `restored-replica.json` never ended

There were two causes, and either was enough. The blob stores swept [100 subjects a second](blobs.md). And the bench counted each
completed subject on 14 stores, eight subjects at a time, and later again: three million calls. Sampling would have weakened
the check, so stores gained a call that counts 1,000 subjects, and counts that wait share it.

The first run to finish proved too little. Two of the three returning replicas had refused only 33 log records and 1. Their primaries kept
128 MiB of log, which at that rate is under half a minute, so it seems that they had fetched a newer backup rather than replay their own.
Primaries now keep 1 GiB, which cost that run 3 GB of disk. The three then refused 201,721, 268,444 and 1,381.

## The audit export

It took about 7 µs an entry, which for 40M is almost five minutes. Half of the server's time was Jackson finding a serializer for
each member of a map. Writing the members directly, on four threads, gave 40M entries in 24 s, verification included.

## What is left

- Write p99 with 40M tombstones was 44 ms against 19 ms, in a comparison that other differences spoil (`measurements/tombstones.md`). The clean
  one is a fresh cluster each way with no faults. The first suspect is G1, which marks two objects for every 64 fences.
- A burst takes every core, and bystanders' p99 rose to 263 ms. The authority's apply thread used 0.7 of a core then,
  probably on one table row for each erasure and store that removed anything.
- After such a burst the bench spends 23 s looking up each subject's record of intent, one HTTP call at a time on 64 threads.

## Not tried

- Sending fences in their stored form. Each member spends a fifth of its time decoding and encoding the same ones for every node.
- Leaving subjects with no rows out of the sweep journal. It is 8% of a node, but a redo needs them: see `JournaledEngine`.

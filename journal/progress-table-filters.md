# A Bloom filter that outgrew its cache

With three copies, `restored-replica.json` never finished. After its burst of 108,000 erasures the count of complete ones stopped at 42,000 to 51,000, and the
authority stopped answering, with half the machine idle and nothing in any log. The same burst on five stores finished in 10 s.

My first guess was the sweeper's budget, which rests more on a busy node. But the count stayed flat after the traffic had ended. In 23 of 24 thread dumps, the thread that
applies the authority's commands was in one RocksDB `get`, for a report's key that did not exist yet. Three copies make 42 reports for each erasure, where one made 19.

The table keeps its filters in a block cache of 64 MiB, which RocksDB divides into 64 shards of 1 MiB. A file with a million small keys has a filter of 1.25 MB. It is
evicted as soon as it is released, so each `get` reads it from the file again. That is inferred from the sizes, and from the cure.

The same gets and puts in a loop, on a busy machine, one run each:

| Table | Up to 3M reports | After that |
|---|---|---|
| Whole filters, 64 shards | 1.8 to 5.0 µs | About 130 µs |
| Partitioned filters and index, 4 shards | 3.1 to 6.1 µs | 4.1 to 5.4 µs, to 4.5M |

The two changes were not measured apart. Partitions keep working however large a file grows, and fewer shards help the files that were written before. Keeping filters outside the cache
was rejected, because their memory would grow without bound. The table's settings were those of the first release, so a cluster with one copy would have met this too, later.

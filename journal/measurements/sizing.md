# Sizing

## Rules of thumb

| For | Allow |
|---|---|
| 200,000 writes/s of `main.json`'s mix, with its replicas and workers | Three 8-core machines, about half busy |
| The authority, up to 1,000 store nodes and 3,000 erasures a minute | Five 8-core machines. A node uses 2 to 2.5 cores, and 5 for moments after a failover. |
| A store node, however little it does | 0.1 to 0.2 core and 0.5 to 0.8 GB, at 29 nodes to a 32 GiB machine |
| A write's latency | The client's round trip, one to the authority, a sync, up to 8 ms of batching, and 1 ms for the next barrier, or 3 through a relay |

A few busy nodes cost less than many idle ones: a write took 45 µs of the stores' CPU among 190 nodes, replicas included,
and 760 µs among 1,000 nodes that took a tenth of the writes. A store has at most 1,024 shards, fixed when it is added.

## How it was measured

Virtual machines with 8 AMD EPYC cores and 32 GiB, OpenJDK 17, TLS on, and every write synced. Their speeds differ by up
to a factor of two, and their hosts are shared: in some runs a machine lost one or two cores to its neighbours. Their traffic
passes through a tunnel that takes about a core, with a round trip of 2 to 3 ms. Each row is one run, checked, with no
violation, failed bystander write or unfinished erasure.

The load came from [several machines](../../docs/testing.md#the-bench), each to its own share of the shards. A range covers
their reports; a single percentile is the worst of them.

    CENOTAPH_OPTS="-Xms12g -XX:MaxRAMPercentage=60 -XX:ParallelGCThreads=6 -Dio.grpc.netty.shaded.io.netty.eventLoopThreads=3" \
      cenotaph bench --cluster cluster.json --workload workloads/two-million.json --slice K/10 --start-at TIME

## Throughput

A **unit** is 32 cores: `main.json`'s 19 store nodes on three machines, and a load machine with 16 clients. Each unit brings
40M subjects, 5,000 workers and 300 erasures a minute, so ten make `two-million.json`. The five authority nodes come on top: on
five machines for ten units, and on one for one. Each run was measured for 60 s.

| Cluster | Writes/s | Write p50, ms | Worst store's p99, ms | Units within 25 ms | Acknowledged, p99 | Complete, p99 | Stores' cores a unit |
|---|--:|--:|--:|--:|--:|--:|--:|
| One unit, three clusters † | 119,900 each | 11 | 24 to 25 | 3 of 3 | 53 ms | 164 ms | 7.5 |
| One unit, four clusters † | 199,800 each | 10 to 13 | 24 to 28 | 2 of 4 | 35 ms | 143 ms | 8.8 |
| One unit, three clusters † | 299,700 each | 11 to 14 | 25 to 38 | 0 of 3 | 73 ms | 214 ms | 9.9 |
| Ten units † | 1,997,979 | 13 to 19 | 25 to 41 | 0 of 10 | 55 ms | 224 ms | 9.3 |
| **Ten units** | **1,997,993** | 14 to 20 | 25 to 72 | 1 of 10 | 54 ms | 204 ms | 9.0 |
| Ten units, with one client each | 1,998,413 | 9 to 20 | 21 to 38, and one 1,113 | 3 of 10 | 54 ms | 166 ms | 8.8 |
| Ten units, with a fourth machine each for the replicas † | 1,998,074 | 14 to 19 | 25 to 39 | 1 of 10 | 61 ms | 103 ms | 9.4 |

† With a client in which a write on a sparse stream could wait two lingers, which added 1 to 3 ms to the queues' p99.

One write in a thousand is sent for an erased subject, and refused. From one unit to ten, the rate grows tenfold, and the
stores do 94% as many writes for each second of CPU. Replica lag p99 was under 160 ms, but for 1.7 s in one unit of the bold row.

### What sets the tail

Beside each run, a small C program made a **bare write** 50 times a second from each load machine: a few bytes over TCP to a store
machine, from there to an authority machine and back, one sync, and the answer. It has no TLS, batching or JVM, but shares the
machines and their tunnels with the load. These are the ten units of the bold row, with p99 in ms; the bare write's is estimated from the slowest in each 50 ms:

| Bare write, to the unit's slowest machine | 12 | 13 | 13 | 15 | 16 | 16 | 20 | 27 | 29 | 36 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Worst store | 25 | 26 | 28 | 33 | 32 | 33 | 39 | 56 | 60 | 72 |

A store's p99 is about twice the bare write's, and depends little on the rate. In three units the bare write itself missed
25 ms. It took 255 ms in the unit that had 1,113, whose load machine lost two cores to its neighbours. Where the machines are
quiet, the other 13 ms are Cenotaph's, mostly the client's batching and the wait for the next barrier. So for a short tail:

- Give the nodes machines whose cores are their own.
- Share one client in each app. Its batches fill sooner, and it sends fewer packets.
- Keep the relays at this size. Without them, the authority's tunnels doubled the latency.

### Losing a store machine and the leader

At 2M writes/s, all seven nodes of one machine and the authority's leader were killed together, and started 10 s later. †

| | |
|---|---|
| Writes/s over the minute | 1,977,918, with no acknowledged write lost |
| Serving again | The authority node 13 s after its start; the machine's nodes after 13 to 20 s |
| The nine other units | Worst store's p99 29 to 49 ms; longest wait 267 ms; acknowledgement p99 170 ms; complete p99 444 ms |
| The unit that was hit | Worst store's p99 3.1 s, and the longest wait 4.4 s, for nodes that were serving; complete p99 24 s |

Seven new JVMs meet their full load before their code is compiled, and are slow for some seconds.

## Stored data

An erasure's time follows the subject's rows far more than the store's size. Here each store has a machine of **one core and
4 GiB**, so the page cache is capped with the heap. The host may cache the virtual disk, which would make reads quicker.
The key-value engine had smaller memtables and other merge settings than it has now, and has not been measured here since.

### The engine alone

    jq '.writes.value_bytes = [16, 128]' workloads/small-values.json > values.json
    CENOTAPH_OPTS="-Xmx512m -Xmn96m" testing/bench/engine KEY_VALUE --workload values.json \
      --rows 100000000 --batch 1000 --read-every 20000 --erase 10,1000,100000

A subject's rows are spread evenly through the load. Each cell is the sweep, its commit and the verifier's count: the median
of five subjects, in ms. In brackets is a run with `--cold`, which empties the page cache before each erasure.

| Engine | Rows | On disk | 10 rows | 1,000 rows | 100,000 rows |
|---|--:|--:|--:|--:|--:|
| key-value | 1M | 0.1 GiB | 1.2 (1.7) | 3.3 (3.3) | 52 (40) |
| | 10M | 1.5 GiB | 2.2 (2.7) | 3.9 (3.8) | 75 (39) |
| | 100M | 13.5 GiB | 4.7 (7.6) | 7.9 (11) | 134 (120) |
| append log | 1M | 0.1 GiB | 0.4 (1.0) | 1.0 (1.4) | 3.8 (9.1) |
| | 10M | 1.2 GiB | 1.1 (1.5) | 2.2 (2.1) | 16 (18) |
| | 100M | 11.2 GiB | 1.5 (3.1) | 8.1 (11) | 19 (31) |

A store 100 times as large takes 2 to 8 times as long, because a subject's rows lie in more files. The other engines were not
measured at these sizes.

### In a cluster

`ledger` and `warehouse` each had such a machine, with default settings. The bench grew both in three steps, and after each it
erased 300 subjects under 2,000 writes/s. A subject had about 100 rows in each store, spread through that step's load.

| Rows in each store | Complete, p50 / p99 | A subject with 100,000 rows in each, written last |
|--:|--:|--:|
| 1M, just after the cluster's first start | 88 / 1,068 ms | 0.14 s |
| 10M | 53 / 104 ms | 0.17 s |
| 100M | 40 / 76 ms | 0.16 s |

At 100M rows, the data folders held 3.8 and 7.4 GiB, and the machines' page caches 0.6 and 1.0 GiB. The nodes peaked at
2.7 and 1.8 GiB resident.

## Many nodes

`thousand-nodes.json`, on the ten standard primaries with equal shards, 28 or 29 nodes to a machine. Every node takes
clients' writes, and there are 3,000 erasures a minute.

| Store nodes | Writes/s | Write p50 / p99, ms | Acknowledged, p99 | Complete, p99 | Busiest authority node |
|--:|--:|--:|--:|--:|--:|
| 250 | 50,000 | 18 / 143 | 25 ms | 677 ms | 2.1 cores |
| 1,000 | 50,000 | 11 / 72 | 83 ms | 514 ms | 2.6 cores |
| **1,000** | 200,000 | 18 / 55 | **65 ms** | **351 ms** | **2.5 cores** of 8 |

The authority's CPU follows the erasures rather than the nodes. With 250 nodes each sweeps four times as often, and their
machines were 80% busy. With 1,000, `GET /v1/stores` is 253 kB and `cenotaph status` takes 5 s.

**All 1,000 killed and restarted together,** under 50,000 writes/s: `up --wait` took 30 to 88 s a machine, 46 s at the
median, bound by the machines' own CPU. No erasure took over 51 s. The authority peaked at 3.7 cores, and its
acknowledgement p99 was 102 ms.

## Relays

A **relay** is a store node that answers other nodes' barriers from its own, so that the authority sees one round for
them all. In a cluster of over 64 store nodes, `init` makes each host's first store node its relay. A host's
[`relay`](../../docs/deploying.md) names another, such as one for a rack of machines with a node each.

- It answers a request only from a round that it sent after the request arrived, so no promise rests on a clock.
- A node whose relay is silent for 25 ms asks the authority, and tries the relay again every 100 ms.
- A node still asks the authority itself twice a second, and once after any node starts or retires.
- A node trusts its relay as it does the authority. Name only a node that is as well guarded as those that use it.
- A node with a [lease](../../docs/leases.md) uses none.

| 1,000 nodes, 200,000 writes/s | Write p99 | Acknowledged, p99 | Complete, p99 | Busiest authority node |
|---|--:|--:|--:|--:|
| With relays | 50 ms | 70 ms | 239 ms | 2.2 cores |
| Without | 723 ms | 323 ms | 972 ms | 3.8 cores |

Without them the authority machines' tunnels were saturated, so a real network would show less of a gap.

## What grows with what

| Work | Grows with |
|---|---|
| Notices, sweeps and receipts | Erasures times *stores*: only the shard that owns a subject is told, and confirms at once |
| Receipts for other shards' erasures | Time: at most five a second for a store |
| An erasure's status, certificate and audit events | Stores |
| Copies of the fence log | Erasures times nodes, at 22 bytes of disk each |
| Barriers at the authority | Relays, at up to 500 a second each; and nodes, at two a second |

## The next ceiling: 10,000 nodes

This is worked out from the figures above, for 350 machines. None of it has been run.

| Limit | At 1,000 | At 10,000 | Way out |
|---|---|---|---|
| **Barriers, the first to give** | Up to 19,500 a second and 0.65 core on an authority node | 195,000 and 6.5 cores, on at most four network threads | A relay for every 100 nodes: 70,000 and 2.3 cores |
| Erasures in bulk. A relay passes on at most 256 fences, so every node fetches from the authority. | 2.2 GB/s for 100,000 a second | 22 GB/s | Accept a slower bulk erasure. Relays that serve any range are not built. |
| `node.json`, which lists every node and token | 0.5 MB each | 5 MB each, and 50 GB from `init` | One shared map for each host; not built |
| Connections to an authority node | 2,400 | 24,000 | It admits 32,768 nodes. Raise its limit on open files. |
| `GET /v1/stores`, which the console polls | 253 kB | 2.5 MB | Pages; not built |

## Goals missed

| Goal | Measured |
|---|---|
| Every store's write p99 at most 25 ms at 2M writes/s | Met in 1 unit of 10, or 3 with one client each. Six others had 26 to 39 ms. In three, a [bare write](#what-sets-the-tail) missed it too. |
| Replica lag p99 at most 1 s at 2M writes/s | 1.7 s in one unit of that run; met in the three other runs |
| The gates with a store machine and the leader killed | Write p99 3.1 s in the unit that was hit; complete p99 24 s, since erasures wait for the dead nodes |
| Scaling efficiency of 80%, within the gates | Not established: ten units met the 25 ms gate in no run, and lower rates were not tried on ten. By CPU it is 94%, and the rate scales fully. |

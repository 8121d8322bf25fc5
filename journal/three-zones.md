# A million writes a second in three zones

## The question

One machine has one disk, so it cannot say whether three copies hold 1,000,000 writes/s on separate disks in three zones, 2 ms apart,
while a zone is cut off, loses power and returns. Nor can it say where the time goes at that size.

On one machine 200,000 writes/s cost the servers 16 to 20 cores and 400 MB/s. So a million should need up to 100 cores and 2 GB/s,
and tunnels take about a core on each machine. Thirty machines of eight cores would be half busy, and their disks hold a run's data.
Five more machines carry the authority, and five the load.

## The first answer

Three copies carry a million writes a second through the loss of a zone, and no write fails or is lost. **They miss the 25 ms gate by 5 to 19 times.**
With 405 shards most of a write's time is spent waiting for the authority.

All runs are of `2c2f9d18` with `workloads/three-zones.json`: 110M subjects, 25,000 reads a second and 1,500 erasures a minute, with TLS, five members and relays.
That commit has one round of syncs and the disk's budget, but still writes the key-value store's values twice. Each row is one run, with its history checked and no violation.
The machines had eight cores each, differed in speed by up to two times, and lost up to four cores to their hosts. A round trip was 1.2 to 1.5 ms before the zones were set to 2,
one connection carried 190 to 240 MB/s, and a sync took 0.3 ms. The runs had the 14 built-in stores, and not the target's 400 systems, which are measured on one machine.

| Run | Shards, with replicas' | Writes/s | p50, ms | p99, ms | Longest wait, ms | Takeovers |
|---|--:|--:|--:|--:|--:|--:|
| Few shards, on 101 nodes | 95 | 999,144 | 30 to 33 | 123 to 201 | 531 | 0 |
| Full size, on 251 nodes | 405 | 998,586 | 75 to 90 | 212 to 467 | 1,365 | 6, with no fault |
| A zone is cut off at 5 s, loses power at 15 s and starts again at 23 s; 131 nodes | 95 | 999,208 | 41 to 79 | 244 to 870 | 2,653 | 33 |

A range covers the five load machines. The lost zone had ten store machines and two of the five members. Its run had 20 s of warm-up and 55 measured, since the disks that
can lose power were small. The others had 40 and 60. Erasures waited for the lost zone, as they must, and the slowest hundredth took 24 to 29 s.

## Where the time goes

The limits count round trips of 2 ms and syncs of 0.3. A write needs the client's trip, a barrier, and a follower's trip and sync. An erasure needs the request's trip, a commit,
a notice and a barrier, a replicated sweep, and the commit of a receipt. The limit of bytes is the design's, for values that each copy writes once.

| | Limit | 95 shards | 405 shards |
|---|--:|--:|--:|
| A write, typical and slowest 1%, ms | 6.3 | 31; 170 | 81; 375 |
| An erasure until it is complete, as its client sees it, ms | 13 | 164; 640 | 424; 1,123 |
| … until the first store has verified it | | 24; 44 | 30; 79 |
| … half of the stores | | 42; 76 | 72; 121 |
| … 13 of the 14 | | 90; 305 | 152; 442 |
| … the last | | 128; 594 | 202; 792 |
| A barrier's mean round trip, on the middle node, the 90th in 100 and the worst, ms | 2 | 6.9; 15.6; 25 | **34; 41; 59** |
| A log's mean sync, likewise | 0.3 | 1.4; 5.2; 7.1 | 1.1; 2.9; 5.8 |
| The mean wait of a node's loop for its turn, likewise | 0 | 0.4; 2.8; 6.6 | 0.5; 2.3; 28 |
| A store machine's eight cores: computing | | 20% | 31% |
| … in the kernel, which is mostly sending and syncing | | 20% | 26% |
| … idle while the disk works | | 2% | 3% |
| … idle otherwise | | 42% | 30% |
| … taken by the host | | 14% | 8% |
| A store machine's disk: MB/s, requests a second, time busy | 41 MB/s | 59; 2,700; 34% | 84; 5,800; 45% |
| A store machine's network, MB/s sent | | 29 | 32 |
| A member's eight cores: busy, and taken by the host | | 46%; 15% | 61%; 14% |
| A member's disk, requests a second | | 8,200 | 7,100 |

The first two rows are the middle load machine's. The stores' times are from 490 erasures' own records, and a store has verified when its last shard has.
Waits come from the nodes' histograms, and the machines' figures from `/proc`. The tunnels' half core is in the first two shares of the cores.

- **Writes mostly wait, and for the authority.** No resource of a store machine is half used on average. A write waits for a barrier and then for its mark, and at full size those are
  up to 68 of its 81 ms. Nodes get 24,000 answers a second, each member syncs thousands of marks a second, and the members are the busiest machines. So the next change is to how nodes
  coordinate: fewer barriers and marks, whose number should follow the machines and not the shards.
- **The last are the machines that lost cores.** With 95 shards, the five worst nodes for each wait were on five machines that lost 2.4 to 4 cores to their hosts. At full size they were on
  the machine that lost 2.8, and on the one with the most work, which was 81% busy. Nothing moves a primary off a machine that is merely slow.
- **An erasure's tail is its last store**, which adds a quarter to the typical one and nearly doubles the slowest. At full size another 220 ms pass before its client sees it complete.
  That is the receipts' way through the authority and the client's own wait, which were not measured apart.
- **More shards cost more for the same writes:** 43% more CPU, 42% more bytes and 2.4 times the syncs, since each copy syncs a log of its own.

## What went wrong

- **The first topology put all three copies of the ledger's and the warehouse's shards in one zone.** It named the nodes by hand, and assumed that a shard's copies are on neighbouring nodes.
  `init` said nothing, and now warns. The run with 95 shards and no fault used that topology, which spared those copies under a millisecond.
- So the first run with a fault stopped whole shards, and cut the power of all their copies at once. Nothing that was confirmed was lost.
- In that run the zone did not start again for four minutes, because its bundles had been unpacked a minute earlier and never synced. The manual's command now syncs them.

## With one barrier and one sync for each node

The first table said that writes wait for the authority, so [a node now sends one round for all its copies](one-participant.md), and they share a sync. Relays are gone.
The questions were what that gains at full size, how the cost grows from a third of the size, and what an authority 40 ms away costs.

These runs are of `78db2fe6`, on 40 other machines of the same kind. The stores' zones were set 2 ms apart. The authority's five machines had only the network's own round trip, which was under that,
and no zone was lost. Each row is one run, with its history checked, no violation and no failed write. The last two had 25 s of warm-up and 20 measured.

| Run | Store machines, nodes, shards | Writes/s | p50, ms | p99, ms | Longest wait, ms | Takeovers |
|---|--:|--:|--:|--:|--:|--:|
| Full size | 30, 79, 400 | 999,594 | 38 to 47 | 103 to 424 | 1,106 | 0 |
| A third of the writes and subjects | 12, 43, 125 | 333,043 | 25 to 27 | 116 to 134 | 492 | 5 to 13 |
| The same, with the authority 40 ms away | | 332,970 | 111 to 114 | 220 to 296 | 588 | 0 |
| And with leases of 10 s | | 332,913 | 108 to 114 | 158 to 287 | 1,098 | 15 |

**The typical write at full size takes half as long as before, and the slowest hundredth is hardly better.** The gate is missed by 4 to 17 times.

| | Limit | A third | Full size | Full size before |
|---|--:|--:|--:|--:|
| A write, typical and slowest 1%, ms | 6.3 | 26; 124 | 41; 193 | 81; 375 |
| An erasure until it is complete, ms | 13 | 205; 525 | 242; 730 | 424; 1,123 |
| A barrier's mean round trip, on the middle node, the 90th in 100 and the worst, ms | 2 | 3.2; 6.5; 11 | 6.2; 9.9; 13 | 34; 41; 59 |
| A log's mean sync, likewise | 0.3 | 1.7; 3.7; 5.7 | 2.2; 4.7; 5.8 | 1.1; 2.9; 5.8 |
| The mean wait of a node's loop for its turn, likewise | 0 | 0.5; 2.5; 10 | 0.7; 3.5; 16 | 0.5; 2.3; 28 |
| Barriers a second | | 3,700 | 7,700 | 24,000 |
| A store machine's eight cores: computing | | 28% | 26% | 31% |
| … in the kernel | | 29% | 29% | 26% |
| … idle while the disk works | | 4% | 4% | 3% |
| … idle otherwise | | 30% | 30% | 30% |
| … taken by the host | | 7% | 10% | 8% |
| A store machine's disk: MB/s, requests a second, time busy | 41 MB/s | 62; 5,700; 49% | 70; 5,700; 53% | 84; 5,800; 45% |
| A member's eight cores: busy, and taken by the host | | 38%; 5% | 46%; 4% | 61%; 14% |

The first two rows are the middle load machine's. The times at which each store verified were not collected again.

- **The cost grows a little slower than the load.** Three times the writes took 2.4 times the stores' cores, 131 against 55.
- **Half of a typical write is not accounted for.** Two barriers, two syncs and the beat come to about 21 ms of the 41. The rest is between the client and the primary, or between the copies, and was not traced.
  The load machines had 2 to 4 idle cores, and sent 3 to 17 ms late at p99.
- **The last are again the machines that lost cores.** The three worst nodes for barriers and for their loops were on one machine that lost 2.3 of its eight. At a third, they were on two machines that each had a node of the ledger and one of search.
  The five load machines drive different shards, and their p99s differ by four times. In the last 20 s, most seconds' p99 was 60 to 190 ms.
- **A far authority costs two round trips**, the barrier's and the mark's, and part of a third in waiting for the round before. We expected a lease to spare the first. It does not, since a store uses its lease only when the authority is silent.
- Two of the smaller runs had takeovers with no fault. Their logs were not kept, so the cause is unknown.

## Not run

The loss of a zone on this code, and the 400 systems beside these writes. Relays were removed by reasoning, and never timed on against off.

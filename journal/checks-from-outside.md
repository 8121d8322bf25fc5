# Checks from outside

The testers of 0.4.0 found nearly all its losses where two features met. The project's own random tests had missed them: the simulation
has stand-ins for engines and backups, and PostgreSQL's model test shares the connector's view. So three [checks](../docs/testing.md#checks-from-outside)
use only the command line, HTTP and SQL. They are in Python and share no code with the product, so that they run unchanged on an older release.

The two for PostgreSQL come from an independent tester's scripts. A developer who has not worked on the connector's fixes brought them into the project, and
added the tables of profiles, tickets, carts and the chats' log, the stale saves, the mistakes and the two open transactions. That developer also wrote `procedures`.

## What they find in 0.4.0

Their author had read the reports of these bugs. So this shows that the checks can see such bugs, and not that they would have found them unaided.
No step is aimed at one bug, and the seed chooses the order. The ids were matched by the steps and the nodes' logs.

| Check and seed | What it saw | Bug |
|---|---|---|
| `procedures` 2 | After a split and a move with no write since, a clean restart leaves the node out. | reshape-14 |
| `procedures` 16 | A blob is damaged, the store is split, and the log can no longer mend it. | reshape-2 |
| `procedures` 13 | A node that has lost its data takes the damaged one of two backups, and reads give 500. | storage-5 |
| `procedures` 8 and 9 | An alert stands for good after a drain and a restore of the authority. | Probably reshape-13 |
| `marked_values` 5 | Erased values are in the chats' log and in tickets after the sweeps, and in profiles and orders after the stale writes. | pgapp-2, 11, 9 and 10 |
| `twin` 7 | A save waits for another transaction, and a row with a dangling foreign key commits. | pgapp-20 and 21 |

## What they found in the fixes

`twin` found twin-1, which 0.4.0 has too. Seeds 1 to 60 of `procedures` found no bug in the product. They found three mistakes in the check itself:

- It raised a store with two shards on one node to three copies, which is refused.
- It expected an only copy to start with damage in its newest log segment. The copy stays out until `accept-loss`, which then lost no row.
- It did not repeat a drain that was answered with "Ask again".

## What they leave out

`procedures` has one store and at most one replica, no TLS, no archive, no cut link and no total loss. It takes no job from a queue and runs no search.
Damage finds nothing to strike in a compressed file. The checks of PostgreSQL have one schema, whose keys' timing is drawn, and no reopening, restore or failover.

## The recorded history

Earlier records of clients' calls had under 1,000 calls a second, and left out lost unsynced writes, full disks, TLS and mixed releases. The write path of 0.6.0 rests on exactly those:
marks leave before their sync, syncs overlap, engines borrow the log's files, and a crowded node's logs share one journal. So a model that wrote none of that code took the harness that had checked 0.5.0,
and made it [`testing/outside/record`](../docs/testing.md#the-recorded-history).

### The promises, and how each is judged

About 150 rules judge a record. They compare the times at which calls were sent and answered, on one clock.

| The brief or the manual says | The record must show |
|---|---|
| After an acknowledgement, no old write gets in and no row gets out. | No answer names an older generation than one that had ended before it was sent. That covers writes, gets, lists, scans, searches, exports, jobs and replicas. |
| A write that was refused or turned away is not stored. | Nobody ever reads it. |
| A confirmed write survives any crash, power cut, or one lost or old disk. | Every later read has it, byte for byte, and no row that it replaced. At the end other copies are made to lead, and all copies count alike. |
| A write that is sent again is stored once, and a batch keeps its order. | No row is listed twice, and offsets never change. A job that was acknowledged never returns. |
| Complete means that every copy counted zero, and the count stays zero. | Nothing completes while a copy is down. Later counts on each copy are zero, and an exact `rows_removed` is right. |
| A purge leaves no value in the data or the log. | `grep` finds none in the files of a copy whose certificate says so, during the run and after it. A backup that has one is on the certificate. |
| Every refusal has one event, and every erasure its record of intent. | The trail has them, with their fields, and its export verifies. |
| A hold stops an erasure, and a reopening waits for completion. | Holds, lifts, cancellations and reopenings race erasures throughout, and each outcome fits some order. |
| Other subjects' writes keep succeeding. | While a store is untouched and at most one member fails, each of its writes succeeds within 3 s. |
| A fault costs only time. | Every node returns, every erasure completes, and no alert stands. A lone machine's power cut raises no `writes_lost`. |
| An upgrade needs no stop. | All of the above, with the client of 0.5.0, while each node is restarted and one goes back. |

### The method

| Need | Chosen | Not chosen |
|---|---|---|
| A power cut | Each node has an ext4 image, which the kernel shuts down without writing its journal or dirty pages. The process is frozen first, so its connections fall silent. | A preloaded library that undoes unsynced writes would have to model names, links and renames, and this write path is full of them. |
| Much to lose | Syncs first hang for up to 0.4 s, so an answer that did not wait for one shows. | A plain cut finds under a millisecond's worth unsynced. |
| Torn writes | Before two cuts in three, a random 60% of the recent pages are written. | A shutdown alone loses all unsynced pages, which never leaves a gap before a later frame. |
| Overlapping syncs | A preloaded library gives each sync 2 to 90 ms. | |
| A high rate | A background load writes new rows into the same stores. It keeps two bits for each, and the last scans are compared with those. | A full record of 100,000 writes a second would not be judged within minutes. The bench's own checker would take the recorded jobs. |

A check that finds nothing must show that it could. With `--lie`, the logs' syncs do nothing for 2 s before all three copies lose power. The shard then stops, as it should, and the check fails.
Our first try passed, because the lie lasted 0.1 s and mostly spared a copy.

### What it found

**No run broke a promise about an answer, a row or a byte.**

| Runs | Background load | Recorded calls | Faults |
|---|---|--:|---|
| One with TLS on 32 cores, of five kinds of store and a replica | 96,847 writes a second for 144 s. Of them 12.85M were accepted, 1.13M got `Overloaded` and 9,099 `Unknown`. | 199,454 | 25, with three power cuts of several nodes and one full disk |
| 22 on eight shared cores, as the code changed | 300 to 3,000 a second | 1.67M | Over 110 power cuts, about half of them torn. 21 full disks, 11 bad blocks in borrowed values, 10 old disks and 5 empty ones. |

Three of the 22 upgraded a real cluster of 0.5.0, two of them with TLS. Others had splits, drains, rebalances, a raise to three copies, a change of members, leases, an archive, and a recovery from sound disks and from old ones.
The power cuts of several copies raised `writes_lost` with nothing lost, and nodes exited on a disk with no room at all. The manual says both.

In each of two late runs, one write broke the limit of 3 s, with 5 and 10 s. Both waited while the check froze every node in turn for its first snapshots, which it had left out of its diary of faults.
It notes them now, and those two runs were not repeated. Their very first writes took up to 20 s before any freeze, at a load average near 290. We did not trace that.

Four more failures were the check's own, and those records pass its mended rules:

- It misread the alert that a power cut of several copies may raise.
- It took the background load's refusals for events with no call.
- It took an erasure that `recover --erase-doubtful` had made and audited for one that nobody had asked for.
- It called a 400 undocumented, where a hold's end had passed while the call waited.

Its first bad blocks fell on no live row, so the backups passed. It now aims at the background load's values.

We read the journal, the loans, the engines' purges, the mending and the forwarded uploads for the likeliest breaks first, and found none. The order of a purge's steps, the withdrawal of a loan before each rename,
and the sync of the last link before a checkpoint each closed the hole that we had in mind.

### What it leaves out

- A sync on ext4 commits every name and size in the file system, so a missing sync of a folder shows only if the cut comes before the next.
- `grep` sees no value inside a compressed block of RocksDB or Lucene.
- The disks are in memory, so the time of a sync is only what the library adds.
- It has only built-in stores, and no total loss or `accept-loss`.

## Earlier testers' scripts on 0.6.0

Each script shows one old bug on real processes. These ran once on `79dfd63c`, at a load average of 70 to 190 on 32 cores.

| Scripts | Result |
|---|---|
| history-1 to 7, estate-1 and 2, field-1 to 11, scale-1 | All 21 pass. |
| services-5 | It passes. It takes six minutes, since each of its six tries waits out a paused hub. |
| services-12 | It is out of date: its database has MySQL's own `sys_config`, which keeps an erasure partial until [it is listed](bugs/outer-16-forgotten-table.md). With that table in `impersonal` it passes. It needs MySQL's `mysqld` before MariaDB's on the path. |
| pgapp-1 to 37, on PostgreSQL 15 | All pass. |
| 19 of the 21 of pgops, on PostgreSQL 15 | They pass. |
| pgops-5 | Its set-up is refused, and that refusal is [its fix](bugs/pgops-5-restore-undoes-a-rename.md). |
| pgops-9 | It needs a build of 0.3.0 and was given 0.6.0, so its failed set-up shows nothing. |

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

| Check | Does | Requires |
|---|---|---|
| `procedures` | Takes eight steps on a built-in store: splits, moves, raises, backups, restores, repairs, recoveries, crashes, and lost or damaged files. Some seeds write meanwhile, and some never again. | After each step every confirmed row is served, and no erased one. At the end every erasure is complete, and no alert stands. |
| `marked_values` | Gives every personal value in a PostgreSQL database its own text. It erases people during writes and migrations, and has stale writers send again all that they wrote or read. | A superuser's dump has everyone else's values, and none of an erased person's but those that a rule keeps. |
| `twin` | Runs the same transactions and migrations on an attached database and a plain one. | Their errors, waits and rows agree. |
| `lake` | Lets rounds on an Iceberg table meet crashes, restores, a recovery, a reopening, a hold and a pause, while PyIceberg writes. | Its live rows are those of a plain twin, and no file has an erased one. |
| `topics` | Lets a backlog in a Kafka topic meet crashes of hubs and brokers, a restore, a recovery, a reopening, a hold, more partitions and a topic that is made again. | Workers get every live job and no other. No erasure is complete while the topic has its jobs. |

The tests of `sdk/java` need `mysqld` on the PATH, and Debian's PostgreSQL and MariaDB. `-Dtest=BusySubjectBench` times sixteen writers of one subject.

`sdk/python/check` and `sdk/typescript/check` build each library's package, and test it against a real cluster and real databases. The first also shows that
`check-service` fails each known mistake. Each script says what it needs, and takes its ports from `FIRST_PORT` up.
`BucketsTest` and the hub's tests of buckets need SeaweedFS's `weed` on the path, and are skipped without it. `.ci/run` installs it with `micromamba`.
`cenotaph bench hubs` runs 400 services in memory on two hubs for about seven minutes. It times single erasures, a burst, listings, the gate and the patrol,
and checks each completion, verdict and a sample of certificates. `--phases history --services 4` times restarts and new nodes after 10 million erasures.

`testing/upgrade/run` upgrades real clusters. `UpgradeCheck` mixes the checkout's nodes with those of two pretended later releases. `ReleasedUpgradeCheck` upgrades a cluster of the last release under writes and erasures. That cluster has a split, a move, a spare node, a service, brakes and an archive. `PostgresUpgradeCheck` upgrades a database that the last release attached and serves, under writes, late writes, reads and erasures. It checks every read, and at the end every stored value.

A mutant that names an invariant of the simulation must break it within 10,000 seeds. A check that hangs or halts its JVM has not caught its mutant. Mutants share a few JVMs, in which each check loads Cenotaph's and Ratis's classes afresh. Other libraries stay loaded, so `Trial.java` must list any that looks up our classes by name.

`testing/models/check` searches the Promela models in full with `spin`, and confirms that each weakened variant fails. `barrier.pml` checks that a write sent after an acknowledgement meets its fence. `startup.pml` checks that old disks lose no committed entry. Both cover three and five nodes. `witness.pml` checks that an authority never serves from disks that lack an acknowledged change, while nodes, second agents and archives join, leave or are emptied, and a member falls behind. `membership.pml` checks that no old member list passes a barrier. `takeover.pml` checks the rules for three copies. `marks.pml` checks that a lost write raises an alert, and that an ordinary crash does not. `move.pml` checks the rules for moving a copy and splitting a shard, and `localfence.pml` those of the local fence. They model the rules and not the Java, and leave out snapshots and liveness.

# The journal

Each file records one design decision: the problem, the options that were tried, their numbers, and the wrong guesses. It
describes the code as it was then, so some classes and folders have since been renamed. The [manual](../README.md#manual)
describes the product as it is.

[bugs/](bugs/) has a file for each bug that testers found after release 0.2.0: how it showed, its cause, its fix and what failed.
[leads.md](leads.md) has the suspicions that are still to be tried.

## The fence

- [How a store learns of a tombstone in time](barrier.md)
- [Barrier or lease](barrier-or-lease.md)
- [Acknowledging a change: ask the peers, and pin the generation](acknowledging.md)
- [Holding 40M tombstones on every node](fence-log.md)
- [A thousand nodes: pacing, a hedge or a relay](many-nodes.md)
- [A silent peer, and TCP's back-off](silent-peers.md)
- [Every change names the one generation that it ends](naming-a-generation.md)

## The saga

- [The saga is a set of positions for each node, not a workflow for each erasure](saga-as-cursors.md)
- [Completion is worked out, never stored](completion.md)
- [Pacing the sweep of a huge subject](huge-subjects.md)
- [Making a sweep durable without flushing the engine](sweep-journal.md)
- [What a find does to a confirmation](patrol.md)
- [Purging: rewriting files, against destroying keys](purge.md)
- [Erasures in bulk](bulk-erasure.md)
- [A store that comes late is pending for every erasure](late-stores.md)
- [Counting removed rows, and saying that there were none](row-counts.md)
- [Kept rows, and faults that fail closed](kept-rows.md)
- [Kept rows under two restores, and a retired store](kept-rows-and-restores.md)

## The authority

- [The Raft library](raft-library.md)
- [The start-up gate](start-up-gate.md)
- [A snapshot that takes long to send](slow-transfers.md)
- [Recovering the authority](authority-recovery.md)
- [Legal holds, and the record of every control](legal-holds.md)
- [Getting revocations to every node](tokens.md)
- [Webhooks without a queue](webhooks.md)
- [Store nodes witness the authority's history](witnesses.md)
- [Copying holds to the audit log](audited-controls.md)
- [A Bloom filter that outgrew its cache](progress-table-filters.md)
- [Witness before answering, and check before serving](witness-before-answering.md)
- [An erasure's id is never given twice](erasure-ids.md)
- [A recovery asks, and infers no order](recovery-plan.md)
- [An archive against the loss of every machine](archive.md)
- [Guarding against Ratis's faults](guarding-ratis.md)
- [The authority's packages](authority-packages.md)

## Proof

- [Certificates](certificates.md)
- [Hash-linking the audit trail](audit-chain.md)
- [How refusals are stored](audit-layout.md)

## Built-in stores

- [The write log](write-log.md)
- [Replicas, backups and retention](replicas-and-retention.md)
- [Flow control in a store's APIs](store-api.md)
- [The key-value and queue engines on RocksDB](key-value-and-queue.md)
- [The append log: an index that never changes, and a bitmap that does](append-log.md)
- [Blobs: from a file each to packs](blobs.md)
- [Search: rows in RocksDB, words in Lucene](search-index.md)
- [A halt that never ended](halting.md)
- [Finding a key among two million rows](keys-of-large-subjects.md)
- [Job ids](job-ids.md)
- [A torn tail, or damage](torn-or-damaged.md)
- [Repair, and knowing a disk](repair-and-disk-identity.md)
- [One budget for every step on a shared thread](work-budgets.md)

## Three copies

- [Modelling the takeover of a shard with three copies](takeover-model.md)
- [Checking three copies with the bench](checking-copies.md)
- [How the client rides through a takeover](client-takeover.md)
- [A node that holds several copies](node-of-copies.md)
- [Placing copies on hosts, and raising a store to three](placing-copies.md)
- [The proof when a shard has several copies](proof-for-every-copy.md)
- [Replicating a shard's log](replicating-the-log.md)
- [The shard map in the authority](shard-map.md)
- [Storing a resent write once](writes-stored-once.md)
- [Rebuilding a copy, and going on after a loss](rebuilding-and-loss.md)
- [Simulating a shard with three copies](copies-in-the-simulation.md)
- [When a primary gives way to a follower](leaving-a-slow-disk.md)
- [What makes a lost write known](marks-of-commits.md)

## External stores

- [External stores: one agent, and a mirror of the fences](external-stores.md)
- [The fence inside PostgreSQL](postgres-fence.md)
- [What the PostgreSQL fence costs, and what did not help](postgres-cost.md)
- [Redis as a store](redis.md)
- [Who owns a row in PostgreSQL](postgres-ownership.md)
- [What ownership by joins costs in PostgreSQL](postgres-hops.md)
- [What stops a PostgreSQL store from confirming](postgres-faults.md)
- [Two agents for one store, and shutting out earlier writers](two-agents.md)
- [Putting a broken fence back](postgres-repair.md)
- [Rows whose age or owner PostgreSQL cannot tell](postgres-undated-rows.md)
- [PostgreSQL: the owner is stored on the row](postgres-stamps.md)
- [Attaching and upgrading while apps write](postgres-attaching.md)
- [PostgreSQL: checking the rules after every migration](postgres-rules-after-migrations.md)
- [PostgreSQL: how a logical subscriber confirms an erasure](postgres-subscribers.md)
- [PostgreSQL: what became of each test when stamps replaced key history](postgres-tests.md)
- [Redis trusts no clock by default](redis-barrier.md)
- [Hubs: hundreds of services on a few nodes](hub.md)
- [The libraries for services, and `check-service`](service-libraries.md)
- [Requests by e-mail address](by-email.md)
- [PostgreSQL: how low the fence's cost can go in SQL](postgres-cost-floor.md)
- [PostgreSQL: fitting an ordinary app](postgres-ordinary-apps.md)
- [PostgreSQL: read replicas that serve](postgres-standbys.md)
- [Counted and attested stores](weaker-levels.md)
- [Fencing an S3 bucket](s3-buckets.md)
- [Hosted Redis](hosted-redis.md)
- [A service accounts for every table](services-tables-and-kept-rows.md)
- [PostgreSQL: renewing the fence's code with no attach](postgres-upgrades-of-0.6.md)
- [A store declares its parts, and a sweep answers](store-parts.md)
- [Stores that work in the background](background-stores.md)
- [The local fence](local-fence.md)
- [Retention in services, and what a regulator asks for](retention-and-reports.md)
- [Iceberg's rounds](iceberg.md)
- [Fencing Kafka](kafka.md)

## Growing a cluster

- [Upgrading while the cluster serves](feature-levels.md)
- [Only the last release's programs, and every release's data](old-programs.md)
- [Topology as replicated state](topology-as-state.md)
- [A model of moves and splits](move-model.md)
- [Renewing certificates with no restart](renewing-certificates.md)
- [Changing the authority's members](changing-members.md)
- [Moving copies between nodes](moving-copies.md)
- [Deleting on proof](proof-before-deleting.md)
- [Splitting a store](splitting.md)
- [What apps hold across a split](cursors-across-splits.md)

## Operators' tools

- [Reading a file of subjects](intake.md)
- [Which column holds the ids, and files that are older than a reopening](intake-columns.md)
- [Bundles, keys, and what `up` means on one host](deployment-bundles.md)
- [Metrics, logs, the API file and the audit of upkeep](operations.md)
- [Ids in paths, and bounds, on Javalin and Jetty](http-server.md)
- [Starting 17 JVMs on one machine](node-start-up.md)
- [Sharing a node among its callers](sharing-a-node.md)
- [Running a node in a container](foreground-nodes.md)
- [A grace period and a second approver](brakes.md)
- [One account of the cluster's health](health.md)

## Speed

- [Capacity: messages, compilers and the scheduler](capacity.md)
- [The write tail: from 200,000 to 500,000 a second](write-tail.md)
- [The clients' beat, and one barrier for each](beat.md)
- [When the client sends a batch](client-batching.md)
- [Frames: the gRPC services without HTTP/2](frames.md)
- [Syncing large files as they grow](sync-bursts.md)
- [Flushes on a disk that is only just fast enough](slow-disks.md)
- [The write tail across machines](tail-across-machines.md)
- [Reads, exports and the command line: what was slow](interfaces.md)
- [Against Valkey and PostgreSQL](peers.md)
- [Baselines](baselines.md)
- [Why 0.3.0 was slower than 0.2.0 with one copy](one-copy-regression.md)
- [What a write costs the disk, and reusing log segments](bytes-to-the-disk.md)
- [What a write costs the client](client-cost.md)
- [Overload, from the client's side](client-overload.md)
- [Feeding followers, replicas and engines](feeding-copies.md)
- [Forty JVMs on one machine: classes, heaps and compilers](jvm-defaults.md)
- [Spacing out the authority's small commits, which gained nothing](paced-commits.md)
- [Rounds of bytes on one loop](rounds.md)
- [Reads that share a call](shared-reads.md)
- [The write tail with three copies](three-copies-tail.md)
- [Keeping records as bytes until they are in the engine](records-as-bytes.md)
- [Beside Kafka](beside-kafka.md)
- [Takeovers and overload on a full machine](peak-takeovers.md)
- [Short waits under overload](overload.md)
- [Where a takeover's time goes](quick-takeovers.md)
- [One round of syncs](one-round-of-syncs.md)
- [One budget for a node's background I/O](disk-budget.md)
- [Writing a value once on each node](values-written-once.md)
- [The disk counts requests, not bytes](requests-to-the-disk.md)
- [The bad seconds of three copies](bad-seconds.md)
- [A large value goes to the followers ahead of its frame](uploads-ahead.md)
- [Background threads on idle cores](idle-threads.md)
- [Where the fixed CPU cost goes](fixed-cpu-cost.md)
- [The floor of a warm second](warm-floor.md)
- [A node is one participant](one-participant.md)
- [One barrier for a node, and no relays](one-barrier-for-a-node.md)
- [One sync for a node](one-sync-for-a-node.md)
- [An erasure's cost with 400 services](many-services.md)
- [A million writes a second in three zones](three-zones.md)

## Testing

- [Simulating the protocol, and showing that the checks bite](simulation.md)
- [The bench and its checker](bench.md)
- [What the first fault runs found](fault-runs.md)
- [Reading the code against its libraries](library-review.md)
- [A folder that later releases must open](kept-folder.md)
- [Checking PostgreSQL erasures against a model](postgres-model.md)
- [Leads that were ruled out](leads-ruled-out.md)
- [Checks from outside: procedures in sequence, marked values, a plain twin and the recorded history](checks-from-outside.md)
- [Running the real write log in the simulation](log-in-the-simulation.md)
- [Checking the API against the release, and one failover](api-compatibility.md)
- [The time that CI takes](ci-time.md)
- [Trying to break moves, splits and recoveries](breaking-the-cluster.md)

## The rules of 0.7.0

Each of these replaced the patches for a group of bugs.

- [A sure loss stops the shard](a-sure-loss-stops-the-shard.md)
- [The fence at the commit](fence-at-the-commit.md)
- [Trimming under a legal hold](kafka-holds.md)
- [What a group has been given](kafka-receipts.md)
- [Which broker the hub believes](kafka-views.md)
- [The known server](known-server.md)
- [No destructive act goes by an old word](leave-before-acting.md)
- [One state and one pair of first dates for every view](one-state.md)
- [PostgreSQL servers that may lack a move or a fence](postgres-servers-that-lag.md)
- [One rule for PostgreSQL's triggers](postgres-trigger-rule.md)
- [Rows with no link in PostgreSQL](postgres-unlinked-rows.md)
- [Questions about a file of requests](questions-about-a-file.md)
- [A service's waits](service-waits.md)
- [The process witnesses, whatever copies it has](the-process-witnesses.md)
- [Expiring an Iceberg table's history](iceberg-history.md)
- [What a mark vouches for](what-a-mark-vouches-for.md)

## The code's shape

- [Grouping the modules, and cutting the manual](layout-and-manual.md)
- [A newcomer reads the manual](newcomer-reading.md)
- [Every stored format, as of 0.6.0](stored-formats.md)
- [Giving the participant a structure](participant-structure.md)
- [The oldest client, and one true version](oldest-client.md)

## Measurements

These are the runs behind the [performance page](../docs/performance.md), with their machines and commits.

- [The main job after the fixes](measurements/after-the-fixes.md)
- [What the fixes after 0.2.0 cost](measurements/cost-of-the-fixes.md)
- [Fault tests](measurements/fault-tests.md)
- [Fault tests, second round](measurements/fault-tests-2.md)
- [What single features cost in the first release](measurements/features.md)
- [Speed of reads, exports, audits and start-up](measurements/interfaces.md)
- [One machine, in the first release](measurements/one-machine.md)
- [Comparing with other databases](measurements/peers.md)
- [What the fixes of 0.5.0 cost](measurements/cost-of-0.5.0.md)
- [The figures up to 0.5.0](measurements/up-to-0.5.0.md)
- [What the changes of 0.6.0 cost](measurements/cost-of-0.6.0.md)
- [Each promise and its check](measurements/promise-checks.md)
- [Sizing](measurements/sizing.md)
- [Forty million tombstones](measurements/tombstones.md)
- [Three copies on one machine](measurements/three-copies.md)
- [Fault tests, third round: three copies](measurements/fault-tests-3.md)
- [The rebuilt write path under faults](measurements/rounds-under-faults.md)
- [After splits, write windows and records as bytes](measurements/splits-and-windows.md)
- [Trials of the write path's steps](measurements/write-path-trials.md)

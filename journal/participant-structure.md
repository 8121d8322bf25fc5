# Giving the participant a structure

## The problem

The participant had grown to about 80 classes in one package, with the interfaces that a store implements among them. `Barrier` had
23 fields. Nine classes paced background work. Comments in 26 files said "Gate loop only", and nothing enforced it.

## Showing that behaviour stayed the same

The simulation is deterministic, so a refactoring that changes nothing gives the same report, which counts about 90 kinds of event.
The reports were identical for 100 seeds before and after splitting `Barrier`. They were identical for 60 seeds before and after
merging the sweep budget and adding the loop checks. No speed was measured, because the machine was busy. The split adds no
allocation and no hand-over to a round.

## The module for stores

`api/store` holds what a store implements. Its classes keep the package `dev.cenotaph.participant`, since released programs import them.

| Option | Outcome |
|---|---|
| Move `Positions` into it, and depend on the protocol alone | Built, then undone. The released `Tombstones.of` takes the core's `FenceLog`, so it had to be removed, which is a break. |
| Exclude gRPC from its dependencies | Not built. Maven keeps one copy of the protocol in a user's dependency tree, and if it kept this one, the client would lose gRPC. |
| Give it message types of its own | Not built. `Writes`, `MirroredEngine` and `Positions` already expose protocol messages. |
| **Depend on the core** | Chosen. Nothing breaks, and the core adds only SLF4J to the protocol's libraries. |

The price is that two jars share a package, so they belong on the class path and not the module path. The internals' subpackages
also have to make public whatever they share. `ModuleBoundariesTest` keeps other modules from using it.

## Checking the loop

An `assert` would be off in production, where the real threads are. `Loop.checkOnLoop` is instead one comparison of threads, made once
for each task or batch. It logs before it throws, because a future's callback would swallow the exception. The simulation runs every
loop on one thread, so there it asks whose task is running, and breaks the run. Classes with no loop of their own, such as `Quorum`,
are reached only through one that checks.

The checks found no call on a wrong thread. One call is meant for any thread, saving to the audit spool, and now says so.

## Pacing

`SweepBudget` has the operator's pause and limit and the rests that follow write latency. `DiskBudget` has the rates at which files are
synced and freed. No rate changed. Three classes remain beside them:

- `RocksRateLimiter` and `BudgetedDirectory` extend RocksDB's and Lucene's own types, which the core must not depend on.
- `DutyCycle` is the `Throttle` that a purge is given. It shares out time against a deadline, also for stores whose disk the node never sees.

One limiter for a whole node's disk was not built. It would change rates that `sync-bursts.md` and `purge.md` measured one at a time.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

Every node keeps the whole log once, and indexes it in memory. Each copy reads it through a view that moves only on that copy's loop. A live subject's look-up touches no file, and an erased one's reads one block to compare ids exactly.

The fence log is the saga's work queue, and a node's progress is a set of ranges in it. A node takes work only when it has room, in three lanes: the newest erasures,
the backlog, and huge or failing subjects (`Saga`). Sweeps yield to slow writes (`SweepBudget`), and background writes to slow syncs.

A hub runs its stores' sagas on one `sagas` loop, apart from its gate. Their passes take turns (`PassPace`), and their receipts leave together (`ReceiptBatches`) and share one record (`Verifications`).

`Maintenance` later patrols, purges, recounts on request and lists backups, and reports on the receipts. The authority's orders, such as a pause, come with a barrier's reply.

A new node that joins after more than 16,384 fences first scans its store. If that is empty, it confirms them all without a sweep.

Each copy has its own incarnation, gate, saga, engine and log (`ShardCopy`). The fence log, the witness, the barrier's messages and the connections are its node's (`LiveNode`). The authority only stores each shard's state, and changes it by compare-and-set. Three copies gives the steps. In `store.copies`, `Election` claims an epoch, `Coverage` decides whether a log holds all that was committed, and `Leader` counts followers by the `CommitRule`. `Feed` sends the log, and `LogReceiver` and `LogApplier` store and replay it.

A copy's `gate` and `control` loops share one of the node's one to four `frames` threads, which also carries the copy's connections. So a round wakes no other thread before its sync.
Logs share four threads, or 32 in a blob store, and most other loops borrow a thread only while they have work (`ThreadLoop`).

| For each copy in a store node | Does | May block on |
|---|---|---|
| `frames`: the `gate` loop | Every decision about a request, a barrier or the saga | Nothing but the fence log's cached pages |
| `log`, `log-prepare`, `log-apply` | Syncs the log, prepares segments, and replays. A follower's `log` also receives and answers frames. | The disk |
| `frames`: the `control` loop | Makes and sends frames, and runs elections and heartbeats | Nothing |
| `pulse` | Repeats a primary's last heartbeats while its control loop is busy (`Pulse`) | Nothing |
| `copy-feed`, `seed` | Reads the log for a follower that is behind, and fetches a backup | The disk and the network |
| `engine`, `commit` | Applies records, sweeps and hands out jobs, and makes sweeps durable | The store |
| `read` (up to 8), `transfers-N` | The first step of each read that the gate has let in, and uploads and downloads | The store |
| `long-read` (up to 64), `deletes` | Reads and deletes that need more than one step | The store, for seconds |
| `verify-LANE`, `count` | The verifier's counts for each lane of the saga, and a huge subject's progress | The store |
| `patrol`, `purge`, `survey`, `maintenance` | Scans, purges, looks for faults, and answers rechecks | The store, for minutes |
| `troubles`, one for the node | Passes on why a copy does not serve, for the cluster's health | Nothing |
| `slow-sync`, shared | Syncs the log while the disk is slow (`Syncs`) | The disk |
| `log-journal`, `log-checkpoint`, for the node | Sync the logs of a crowded node together, and trim that journal (`NodeJournal`) | The disk |
| `audit-spool`, `witness` | Saves refusals, and the newest witness mark | Their syncs |
| `replica-feed`, `replica-seed`, `follower` | Sends the log or a backup to a replica, and receives them | The disk and the network |
| `lookout`, one for a replica's node | Asks the authority whether a silent primary serves | Nothing |
| `upkeep`, `scrub` | Checkpoints, backups, trimming and repairs, and scrubbing | The disk |
| `split` | Takes the copy through a split | The store and the authority, for hours |
| `mirror` | Installs fences and leases in an external store | The store |

| In an authority node | Does | May block on |
|---|---|---|
| `frames`, `grpc` | Takes calls, and answers barriers from the applied state | Nothing |
| `changes` | Batches proposals, and waits for a majority and for leases | Nothing |
| `commit-writes` | Syncs the commit marks | The disk |
| Ratis's own | Replicates and applies both logs | The disk |
| `look-up-N` (8), `reads`, `audit-reads`, `proof-N`, `export-N` | Look-ups, searches, checkpoints and long answers | The disk |
| `token-list`, `alarms`, `webhook-NAME` | Sends tokens to nodes, audits lapses, and delivers to one endpoint | The disk, or that endpoint |

These are the kinds of mark in the code.

| Name | Class | What it records |
|---|---|---|
| Witness mark | `Mark` | One command in the authority's history. Store nodes keep the newest, to expose old authority disks. |
| Commit mark | `LogMark` | How far a shard's log is committed, or about to be. Members and spools keep it, to expose lost writes. |
| Service mark | `MarkedStore` | A random string that a hub keeps replacing in a service, to expose a restore or another hub |
| Progress mark | `ProgressMark` | A number saved with a store's rows, to expose a restored backup |
| Purge mark | `PurgeMark` | Which erasures a folder has been purged of |
| Served mark | `ServedMark` | How much a replica has served |
| Set-aside mark | `SetAsideMark` | When a backup was set aside |
| Applied marker | `LogMarker` | How much of the write log an engine has applied |
| Sweep marker | `SweepMarkers` | That a PostgreSQL publisher has swept |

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

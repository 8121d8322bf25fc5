# Simulating the protocol, and showing that the checks bite

## The problem

The promises rest on orderings that a real cluster meets once in a long while: a barrier in flight as an erasure is
acknowledged, a receipt from a process that has since been restored, a vote from an empty disk. Tests on real processes
take seconds for each fault and cannot replay a failure. The figures below are from a 32-core virtual machine that was
shared and often overloaded.

## Choices

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| Consensus | A small Raft behind the production `StartupGate` | Ratis; a shared list | Ratis has its own threads and clock. With a list, an old disk loses nothing, and the start-up rule is never tested. |
| Store | Log, asynchronous apply and checkpoints in memory | The `store` module | It uses threads, files and native libraries directly. |
| Oracle | What clients were told, and raw rows | A model of the fence log | A model would have to say when an unanswered erasure took effect, and would repeat the gate's logic. |
| Faults | A random subset for each seed | All in every seed | With all of them the cluster is mostly down, and little gets far enough to race. |
| Mutants | Edits as data, compiled alone | A mutation tool; switches | The edits are few and chosen, and the product must have no such switch. |
| A mutant's verdict | The expected promise breaks, and the same seed passes unedited | Any failure | Otherwise a broken simulation would catch every mutant. |

The alternatives were argued, not built. A seed is about 19,000 events and 19 ms of CPU time.

## What it found

**One bug in the product.** Seed 103 of the first run tore a new fence file's header just after `cenotaph fences `, and
kept the file's length. The node took that for a later format and could never start again. Now only a whole format line
speaks of another release. The audit spool and sweep journal sync their header before anything follows it, and the write
log builds a segment under another name, so they cannot fail this way. Seeds change meaning whenever the simulation
does, so the regression is kept as a unit test that tears the header at every byte, and as the mutant
`torn-header-stops-node`, which the simulation must keep finding.

**One boundary.** With a lease, a process that a copy of itself has deposed serves until it hears so or its lease ends.
Meanwhile the copy can confirm an erasure whose rows the old process has not swept. The fence still hides them. With
the waiver for this taken out, the first failure was at seed 7,392.

**One bug in a stand-in.** A replica could fetch from a primary whose machine had been replaced (seed 1,932).

No other promise broke in 100,000 seeds. That says little until the mutants are caught, and at first they were not.

## What the mutants showed about the checks

Of the first 26, three were not caught properly.

- `lease-forgotten-at-start` survived 2,000 seeds. It needs a store cut off just as a majority restarts, and an
  erasure within one lease. Independent faults hardly ever line up so. With that shape as one fault it fell at seed 25.
- `start-answers-before-applying` broke `COMMITTED_IS_FOREVER`, not the expected promise. The fault injector asked the
  production gate whether a wiped member had recovered, so the mutant could make it wipe a majority. It now looks at the
  disks as well, and a new fault offers a store a lagging minority plus one restarted member. The mutant fell at seed 3,
  on a stale generation.
- `divergence-ignores-hash` survived its unit test, whose rewritten log was longer than the original and so took
  another branch. A test with a log of the same length was added.

`sweep-ignores-generation` fell at seed 5 in one version and at 328 in the next, because a restored node usually sweeps
before it has replayed a reopened subject's rows. A fault that delays those sweeps brought it to seed 6.
`lease-ignores-drift` is the rarest, at seeds 54, 152 and 1,313 in three versions, so a mutant gets 10,000 seeds and not
2,000. The run stops at the first failure, so the margin costs nothing.

## What failed

The participant's and the authority's unit tests each have a stepped loop of about 40 lines. Sharing one through a
test jar of `core` broke `mvn compile` in Maven 3.8.7, which wants that jar before it is built. Both stay.

Seed 36179 once broke the checker itself. An erasure that had been asked for and never answered took effect just after the checker
had read the fence log, and a lapse then named it. The checker now reads the log again, and waits for that erasure like any other. A late
erasure that causes no lapse can still go unchecked.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

The gate, barrier, saga, spool, fence log, write log and its replication are real, and so are the authority's state and start-up gate.
Ratis, the engines, the network and the copying of backups are stand-ins, and `accept-loss` is not simulated. A task runs whole, so the
simulation finds no data race.

A seed picks the nodes, stores, leases, limits and faults. The faults are stalled threads, lost and reordered messages,
one-way cuts, crashes that tear unsynced bytes, old and empty disks, lost logs, duplicate processes, planted rows and lying sweepers. After
5 to 15 simulated seconds they heal, and the cluster must converge. The invariants are listed in `world/Promise`. They are judged
from what clients were told and from the raw rows, after every event.

The seeds with three copies add slow, old and empty log disks, a raise from one copy, and faults aimed at the steps of a takeover. They check that a write is on two
disks before it is confirmed or applied, that no read is stale, and that a shard stops only for a lost disk. They leave out write-offs, queues and several shards on a node.
`MovesUnderFaultsTest` also moves that shard under the same faults, and `-Dmove.seeds=N` gives it more seeds.
`SplitsUnderFaultsTest` splits it, and takes `-Dsplit.seeds=N`.
`TakeoverTest`, `RaiseTest` and `LogCutTest` script what random seeds rarely reach.

`MembersTest` changes the authority's members under the same faults, and behind the backs of nodes that are cut off. `-Dmembers.seeds=1500` runs more seeds of it.

`RecoveryTest` loses the whole authority under the workload, and runs the real recovery on the stores, a backup and the disks that survive.
It leaves out the audit group, tokens and three copies. `-Drecovery.seeds=300` runs more seeds of it, and of the recovery's own random tests.

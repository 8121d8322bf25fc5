# Store nodes witness the authority's history

## The problem

With every authority disk put back from a snapshot that lacked only a legal hold, nothing noticed, and the held subject was
erased. Stores compared only fences. [Recovering the authority](authority-recovery.md) had judged this not worth building,
for three reasons: counters are used again, an erasure is acknowledged before any store speaks, and a dead store must not
block the authority. The options below were weighed by reasoning; only the chosen ones were built.

## What a store remembers

| Option | Verdict |
|---|---|
| The holds themselves | Every store team would learn who is under investigation, and it covers holds alone. |
| A hash chain over all commands | Members that upgrade from different snapshots would begin it at different commands. |
| One random id for each process that proposes | Small, but an uncommitted entry that the two histories settle differently could pass. |
| A number and a random id for each command | Chosen. It is exact, tells the store nothing, and covers receipts, revocations and whatever is added later. |

The id travels in the command, so the released commands, which have none, make no mark on any member. The price is a row of 21
bytes for each command. A recovery makes the numbers leap, and forgives every mark below the leap.

## How it travels

Marks could ride on the barrier, but then every round would carry them and each new one would need a notice. Instead each
store node keeps one call open on each member. The barrier's messages are unchanged. The call returns after a second, or
when an acknowledgement waits for it, at most every 20 ms. A node syncs one small file for each new mark.

## The window after a start

A verdict that follows the first erasure is too late, so a member that has just started holds back erasures, reopenings, the
ends of holds and new tokens until it is cleared.

| Cleared by | Verdict |
|---|---|
| Every store node | One dead store would stop erasures after each restart. |
| A wait of some seconds | Wrong whenever the stores start later than the authority, which is the usual order after a restore. |
| Half of the store nodes, with changes acknowledged by a majority | Chosen. The sets overlap, with no clock, and one of two stores may be dead. |
| A running member that is cleared | Also chosen, so that a rolling restart needs no store at all. |
| `hold confirm` | The audited way out when most stores are down as well. |

A request vouches only if it echoes a challenge from the same process. An older one could show a mark that its node has
since replaced.

Two choices favour staying available. A hold takes effect while most store nodes are down, since refusing a legal hold is
the greater harm, though it is then [not confirmed](bugs/known-14-hold-with-few-witnesses.md). And a state in which no store node has
ever started waits only 500 ms, or a new cluster could erase nobody until its agents ran.

The member that finds a forgotten mark commits the finding, so every member refuses until `recover`. At first only the nodes that held
such a mark stopped serving, since one store's token could make one up. Marks are now sealed, and
[every node stops](bugs/core9-4-known-rollback-passes-barriers.md).

## Checks

`OldDisksTest` rolls the authority back at the instant that a hold is acknowledged, with an erasure retried every 50 ms and
stores restarting, for 150 seeds.

## Since then

Erasures are now witnessed too, the two quorums have changed places, and the check guards every call. [Witness before answering](witness-before-answering.md) says why.

## One rule (0.6.0)

### The problem

Three scripts undid an acknowledged erasure on 0.5.0, each with most authority disks put back and a witness down: through
[a write-off](bugs/history-1-write-off-lets-a-minority-witness.md), [an emptied node](bugs/history-2-emptied-node-vouches.md) and
[an old vouch](bugs/history-3-old-vouch-clears-others.md). The model had passed, because it had fixed nodes and one authority process.
The code by then had two sets of witnesses, one for erasures and one for holds, and two sets of vouchers. No one place said why they met.

The rule is that every set that may vouch meets every set that witnessed, through every change of either. `Quorums` now has one function for each
kind of set, `Rolls` says among whom, and `Electorate` is the only way in which a roll changes. It is joint consensus, with the marks as its log.

### What the model found

`witness.pml` now has joins, leavings, second agents, emptied nodes and archives, and a member that falls behind. Each row is a variant in
`testing/models/check` that puts one rule of 0.5.0 back. The first three were known. The rest came from writing the rule down, and were never run on 0.5.0's processes.

| Variant | States to find it | What was removed |
|---|--:|---|
| `LEAVES_AT_ONCE` | 8,347 | A node that leaves no longer drops out of the electors by itself. |
| `LAGGARD_FILLS_EMPTY` | 18,356 | A member no longer gives a first mark from its own state. |
| `FOLLOWS_VOUCHED_MEMBER` | 502 | A member no longer follows one that store nodes cleared. |
| `ONE_STORE_BESIDE_CLEARED` | 6,021 | The shortcut of [vouch-3](bugs/vouch-3-dead-small-store.md) is gone. |
| `EMPTY_NEWCOMER_VOUCHES` | 353,063 | A node with no mark no longer vouches, once there have been electors. |
| `AGENT_JOINS_AT_ONCE` | 3,501 | Second agents come from the state, and not from a member's configuration. |
| `ARCHIVE_OFF_AT_ONCE`, `EMPTY_ARCHIVE_VOUCHES` | 7,392 and 142,413 | Neither a new setting nor an empty folder excuses a disk from its last archive. |

All 23 searches take 7 s on four cores. The largest sound one has 1.1 million states. One with four nodes, of which three could leave, was sound too,
but had 15.9 million, and is not kept. The bounds are small: four commands and one restart, or three and two.

### Options

| Question | Option | Verdict |
|---|---|---|
| A node leaves while most are down | Take the write-off as the operator's word | Rejected. The runbook advises it for machines that may well come back. |
| | Refuse the write-off | Rejected. It also frees pending erasures, which is safe. |
| | It stays an elector until the earlier ones have witnessed that, or until `hold confirm` | Chosen. A retired node that still runs may witness its own leaving. |
| An old vouch | Let vouches expire | Rejected, since it needs a clock. |
| | Ask again whenever another member starts | Rejected. The member is cut off just then. |
| | Follow only a member that an operator or a recovery cleared | Chosen. Each node calls every member anyway. An old vouch then makes only a stale member, which `Clearance` already bears. |
| Holds | Keep their stricter quorum | Rejected. It was needed only against the shortcut of vouch-3. |
| `archive off` | Wait for the store nodes to witness a new mark, as a new archive does | This was the first guess. The model showed that a restart does not need it: the danger is old disks beside a new setting, so the disk must name its archive. |

`Witnesses` now has one verdict for callers, `acknowledgeable`. A change of members or archives asks the store nodes alone, by the same quorum, since old disks would read other archives.

### What failed

The first build took the started nodes for the next roll, as 0.5.0 did, and let neither a newcomer with no mark nor a departed node vouch. It was safe, and the three scripts passed.
But the simulation then stalled in two of its seeds, and after the first mend in another. In the one that was traced, the members restarted just after a retirement, and too few electors were left to vouch.
Both mends went toward the model. The state now names the next roll, which a node joins only once it has a mark, and an elector vouches for as long as it is one.

### Cost

- With one member of three dead and all stores but one down, a cleanly restarted member waits for `hold confirm` again.
- A write-off or a retirement while too few nodes are up leaves erasures at 503 until `hold confirm`, unless an archive witnesses them.
- A node's first mark takes a read, and each change of the nodes takes two commands.
- 0.5.0 left departed nodes in the saved list and filtered it when reading. Taking that list as it stands would have stalled upgraded clusters, so only a list that level 6 wrote, which has a version, is taken so.

### What is left

- The model has one mark for each node, and the code had one for each copy. [It now has one too](bugs/witness-3-only-a-new-copy-has-the-mark.md).
- A recovery [asks for a former archive](bugs/witness-2-recovery-skips-the-former-archive.md) only if its own node's disk names it.
- A cluster has no electors until each of its first nodes has had a mark. Disks from before then are like empty ones.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

If there is an archive, at least one member's must have the change in any case. A change that lacks its witnesses after a few seconds is in force, but the answer is 503 (`Witnesses`).
That goes for an erasure, a request that must wait, a hold, a cancellation, a reopening, a lift, a revocation, a declaration, a move, a split and an order to the brakes.
Other changes wait only for the nodes that are up, since they are how an operator mends an outage.

A member that has passed the start-up gate and been vouched for is *cleared* (`RollbackCheck`). Until then it answers no barrier, start or read, and gives out no mark.
It is also cleared if so many others are that the rest make no majority, so a restart of one member needs no store node.
It then reads and commits only through a majority of cleared members, since the others may be put back later (`Clearance`).

### When the nodes change

Old disks know only the nodes of their time. So after a join, a drain, a write-off, a retirement or a change of second agents, both kinds of set are needed among the earlier nodes as well as the present ones.
That ends once the earlier nodes have witnessed the change, usually within a second (`Electorate`). A node that is retired while it runs can be one of them.

- A new node counts once it has a mark. One that has lost its mark does not vouch. It is given a new one only after a read through a cleared majority.
- A new archive, or a new list of members, counts only once the store nodes have witnessed it (`ArchiveDebut`, `MemberChanges`).
- A member's disk names the archive that it last wrote to. A restart reads that one even if it has been unset or replaced, and an emptied one does not vouch (`LastArchive`).

### Exceptions

- `cenotaph hold confirm`, which also ends a recovery, puts an operator's word in place of the witnesses. It clears the members that wait, and stops counting the nodes that have left. It is right only if no disk was put back, and those nodes can never run again.
- A recovery clears the members, since it has just read every store node that is not lost.
- Empty disks name no witnesses (`Founding`). A local cluster waits for one store node. A deployed one with no archive waits for `hold confirm`. With an archive it waits for every node of the built-in stores, or for `hold confirm` if `init` ran over a day ago.

### Seals

Witness marks and revocations carry a seal, which is an HMAC under the `seal_key` in the authority nodes' `node.json`. Their state holds it too, but their backups and the archive do not.
Only a mark with a true seal proves that the disks are old. One without closes its own copy, which then vouches for nothing.

Only the first agent keeps a mark that counts. So if the cluster has no other store and that agent is down, a new hold is in force but is not confirmed.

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

# Checking PostgreSQL's ownership against a model

## The problem

Each rule of ownership has its own test, but the rules combine. A row may be shared, anonymized, referred to by a kept row and two joins
from its owner, all at once. Most bugs of the first design were in combinations that no test had.

The first model covered only erasures of fixed rows. It passed 232 seeds in a row while testers went on finding bugs, because those
bugs were in writes: a key that changed hands, a row that moved, a parent that went. The model for [stamps](postgres-stamps.md) covers
every write that can change an owner. It was drafted from the design before the connector's code existed, and shares no code with it.

## The method

A seed makes 3 to 7 tables with every kind of link and rule, and then a history. The model says whether each write must be refused,
and with which errors. PostgreSQL's own constraints are left to PostgreSQL.

| Test | History | What is compared |
|---|---|---|
| `RandomHistoryTest` | 150 steps: inserts, moves, renames, deletes with key actions, erasures, reopenings, sweeps, new rules, restores and archived partitions | After each step, the rows that apps see, the stored values and the exports. Also previews, and what the verifier finds after a sweep. |
| `RandomSubscriberTest` | The same writes on a publisher, with a late first copy and pauses | That the subscriber confirms nothing early, and ends as the model says |
| `RacingWritersTest` | 500 steps on five connections at three isolation levels, with erasures among them | The order of commits is unknown, so only what holds in every order: each row has the owners that its links lead to, no child of a live parent is lost, and a complete erasure stays so |

## What it found

These four passed every scripted test of their time.

| Bug | Effect |
|---|---|
| A row that pointed at an erased address and then gained an owner was first treated as a referrer that leaves. That gave the address the new owner with no check. | An erased subject's address came back into view. |
| A shared row was cleared ahead of its sweep only if a column would change, but reads failed by its stamp. | After a second owner's erasure, an anonymized row failed every read until the sweep. |
| An anonymized row was never handed its parent's first owner, even while it had other owners. | It was missing from that owner's export, and disagreed with its parent. |
| [A loop through two erased subjects' rows](bugs/pg10-1-loop-of-two-erased-subjects.md) | Both erasures stayed partial. It is still open where no key of the loop can be null. |

The first model had found one bug, in 4 of 168 seeds: anonymizing ended only one owner's claim, so an earlier owner's came back and hid
the row. It also showed that just-in-time compiling made a policy with deep joins take a second, which is why the tests turn it off.

## Where the model was changed to agree with the connector

In each of these the design was silent, and the connector's choice loses and shows nothing. So the model is not independent here.

- A kept row keeps its mentions, and is reported as retained to the subject that it mentions.
- A row that a kept row refers to is kept for all its erased owners, and not only for those of the kept row.
- An `owned` column may be filled in again while its link still has a live owner.
- An erased owner with no column of its own stays on a shared row's stamp until the sweep. The model first took it off at once.
- A new parent does not adopt nobody's rows that were written under its key before it.
- A row that changes its pointer leaves the old row before it claims the new one. So it can get `CE006` for `owned` columns further down
  that it would have reached again.
- A kept row that is due, and is blocked, is still reported as retained.

## Runs

On the code as it landed, 18.6 passed 25 racing seeds, 20 histories and 8 subscriber seeds. On 15.18,
11 of 12 further histories passed, and the twelfth showed the model's mistake about pointers.

The racing test then failed once on a seed that had passed before. By the stored rows, its plan had supposed that an earlier rename would commit, so it called
`cenotaph.rename` and updated no subject column. The children then disagreed with their parents, and the sweep rightly left them. The test
now updates every subject column by value. The connector does not refuse such half a rename at the commit, and should.

## What it leaves out

It generates no team triggers, stated stamps, children before their parents, or moves while a partition is away. Those have scripted
tests. It skips a write whose result depends on the order in which PostgreSQL runs cascades. The racing test has no reopenings.

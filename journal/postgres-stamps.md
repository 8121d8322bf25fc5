# PostgreSQL: the owner is stored on the row

## The problem, and how we knew

Up to 0.3.0, the connector worked out a row's owner each time it was asked. It followed the row's joins as they stood, and
consulted a history of keys for the joins that had gone. [postgres-ownership.md](postgres-ownership.md) has that design, and
rejects copying the subject into a column in its first table.

That was the wrong choice. Three signs showed it:

- 24 of the 44 known issues of 0.3.0 were in this connector. Most were ways in which a key changed hands.
- The connector grew from 8,588 to 16,513 lines in one release. `KeyHolders`, `FormerKeys`, `VacantKeys`, `DeletedAccounts`,
  `LooseRows`, `ClearedRows` and `LeftBehind` each patched the same decision. 60 of its 90 classes formed one dependency cycle.
- The patches did not converge. After the last of them, one tester found 16 more bugs in under an hour, none needing a fault.

## The options

| Where the owner is | Outcome |
|---|---|
| Nowhere: join at each read, and keep a history of keys | The released design. See above. |
| Nowhere: join by foreign keys only, with no history | It forgets the owner at `ON DELETE SET NULL`, and at a change of address. Rejected by argument. |
| In a side table, by the row's key | It does not travel with a partition, a dump of one table or a replica, and its keys get reused. Rejected by argument. |
| **On the row, in a stamp column for each link** | Built first as a 600-line SQL prototype, and then as the connector. |

The prototype passed 20 scenarios on PostgreSQL 15.18 and 18.6. One of them races six random writers against erasures, and ran
over 5,000 erasures with no row lost or left. By its trials, stamps end or refuse 14 of the 24 known issues and narrow 3.

Two races broke its earlier drafts, and shaped the design:

- A child locks its parent `FOR KEY SHARE` while it copies the owners. Having a move lock the parent `FOR UPDATE` was not enough:
  behind an earlier update, a waiting child could still get the old version. The parent has a unique index on its key and its
  owner columns instead. A move is then a change of key, which the server itself orders against that lock.
- Restamping the children first asked the fences, and a fence can arrive between the parent's judgement and theirs. It now asks none.

## The rules

1. No row commits without its stamps. Constraints prove it, in partitions too.
2. Reads, counts, exports and sweeps find rows by stamps alone.
3. Only a move, a rename, a referrer or a sweep changes a stamp. Children follow in the same transaction.
4. Only a sweep takes an erased owner off a row.
5. A join can stop a sweep, but never widen it.

The last rule is for a partition that was detached while its parent moved. Its stamps then disagree with the parent's. Neither
side can be trusted alone, so the erasure stays partial and names `cenotaph.restamp`.

## What the prototype cost

These are microseconds of server CPU for a transaction, as **unfenced / prototype / 0.3.0**. Each is the median of three 1 s runs
on 15.18, with one client, 100,000 tombstones and data in memory. The machine was busy, and single runs differed from their median
by up to a half.

| Table | Insert 1 | Insert 100 | Update 1 | Read 1 |
|---|---|---|---|---|
| Subject column | 64 / 110 / 225 | 526 / 1,353 / 3,416 | 94 / 197 / 304 | 38 / 62 / 76 |
| One join | 67 / 140 / 220 | 472 / 3,028 / 6,115 | 85 / 195 / 434 | 31 / 54 / 80 |
| Two joins | 80 / 136 / 273 | 500 / 2,694 / 8,279 | 53 / 107 / 350 | 42 / 67 / 139 |
| Two joins, foreign key | 90 / 141 / 250 | 1,314 / 3,440 / 8,991 | 53 / 118 / 319 | 43 / 79 / 132 |
| Two owners | 39 / 106 / 143 | 400 / 3,462 / 5,690 | 54 / 139 / 288 | 33 / 72 / 83 |

Stamps make the cost independent of depth. They do not make it small. The first row's gain is not theirs: the prototype had no
second policy, audited no closed writes, and announced writers by 64 shared locks, under which one long writer delays every sweep.

Attaching 2M rows took the prototype 31 s and 1 GiB of WAL. The table and its indexes grew from 342 to 732 MiB, with no vacuum.
Moving 200,000 children took 2.9 s, and sweeping them 0.5 s.

## Where the connector differs from the prototype

| Choice | The prototype | The connector, and why |
|---|---|---|
| A stamp's type | `text` for one owner, `text[]` for several | Always `text[]`. A parent that gains a second link would otherwise change the type of a column in every descendant, under an exclusive lock. It costs about 24 bytes a row and as much in the index. A link with one owner still has a B-tree, because GIN needs a bitmap scan, which reads all of a huge subject for each batch. |
| Who is erased | A table of dead owners | The existing table of fences. One table cannot disagree with itself, and older snapshots already have a way to meet its newest rows. |
| A row with two erased owners | The first sweep deletes it | Each sweep takes its own owner off, and the last one deletes. Each erasure then counts its own rows, with no record of credits between them. |
| Rows that kept rows refer to | Anonymized at once | Unchanged until the kept rows go, as in 0.3.0. An upgrade must not clear a name that a kept ledger was relying on. |
| Settling pending rows | One function looks at every link of the database, once for each pending row | Each table settles its own and its ancestors', once for each batch of pending rows. |
| Stating a generation in an update | Only `cenotaph.carry` | The column works too, as released programs use it. |
| Undated rows | None: attach asks | Attach cannot ask, because only the agent learns who was reopened. A small form stays: the agent looks once, after a table's first attach. Without it, a first attach would sweep a reopened customer's live rows. |
| `cenotaph.rename` | Any role | Only a role that may update a subject column. Any role could otherwise give someone's rows to an id that is about to be erased. |
| A subscriber's confirmation | Not built | A marker follows each sweep. See [postgres-subscribers.md](postgres-subscribers.md). |

## Mentions, conditions and shared columns

A tester's schema had `users.referred_by_id`. It was drafted as a second owner, so the referrer kept the erased user's row alive,
e-mail address and all, and got it in their export. A `reference` is now a link that owns nothing: it has a generation and a stamp
like any other, the sweep clears it and the verifier counts it, but policies and exports leave it out. Treating it as a link, and
not as a separate list of columns, gave references by a join for free.

A polymorphic link has a `where`. The cases of one such link are separate links whose conditions exclude each other, so the table
does not count as shared. A change of the type column is a move.

A row that outlives an owner keeps whatever nobody thought to clear. So such a table must say which columns are whose, if only by
`"owned": {}`. Only a change to a column of the team's holds back the acknowledgement or fails a read. The 200,000 entries of a
joint account, whose stamps alone change, wait for the sweep.

## Guards fail closed

`hides_kept` answered false when its query failed, so that a broken fence would not stop a restore. After a column was renamed,
`TRUNCATE` and `DROP TABLE` destroyed kept rows. A restore runs as a role that the guard exempts anyway, so that exception
protected nothing. A failed check now counts every row as kept. `DROP SCHEMA` and `DROP OWNED` are checked like `DROP TABLE`.

## What got worse

- A joined table is rewritten once, and has one more index. A parent has a second unique index.
- A move costs a write for each child, can deadlock with their writers, and needs `READ COMMITTED`.
- A stamp shows its owners' ids to whoever may read the table.
- A refused refill of an anonymized row names `(unknown)` unless the write names a subject. 0.3.0 kept a table from each such row
  to the erased id, which undid part of the anonymizing.
- Stamps are changed with `session_replication_role = replica`, so that the team's triggers do not fire. That needs a grant, and
  each change of that setting drops the session's cached plans.
- An export reads one snapshot, through a cursor that the server holds. The first page of a huge subject waits for all of it.

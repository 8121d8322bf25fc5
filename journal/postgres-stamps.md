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
| Settling pending rows | It finds them by the index on the stamp | By each row's place. See below. |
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

The first version let an owner leave a link and leave those columns behind. In a trial schema, a guarantor was taken off a loan,
her income stayed, and her erasure completed. There were three ways to mend that:

| Option | Why not, or why |
|---|---|
| Set the columns to null when the owner leaves | It destroys a live person's data, which nobody asked for. |
| Keep the former owner in the stamp | She would get the row in her export, and keep it alive after its real owners. |
| **Refuse the write unless the columns go or change too** | It loses nothing, and one check in the judge covers a move, a parent's move and a referrer that leaves. |

## Guards fail closed

`hides_kept` answered false when its query failed, so that a broken fence would not stop a restore. After a column was renamed,
`TRUNCATE` and `DROP TABLE` destroyed kept rows. A restore runs as a role that the guard exempts anyway, so that exception
protected nothing. A failed check now counts every row as kept. `DROP SCHEMA` and `DROP OWNED` are checked like `DROP TABLE`.

## What the connector costs

These are microseconds of server CPU for a transaction, as **unfenced / this design / 0.3.0**. Each is the median of three 1 s runs
of pgbench, taken in turn on one PostgreSQL 15 server, with one client, prepared statements, 100,000 rows at the start, 100,000
tombstones and no synced commits. The lease was set by hand, with no agent. The 100 rows of a batch have different subjects. The
machine had 32 cores and a load average of about 30, and the same unfenced read took from 21 to 55 µs in different sittings. So only
large differences count.

| Table | Insert 1 | Insert 100 | Update 1 | Read 1 |
|---|---|---|---|---|
| Subject column | 75 / 145 / 169 | 782 / 2,997 / 3,072 | 97 / 318 / 323 | 55 / 59 / 73 |
| One join, and a parent itself | 81 / 214 / 538 | 664 / 4,562 / 21,915 | 86 / 368 / 475 | 47 / 78 / 90 |
| Two joins | 54 / 178 / 186 | 680 / 5,130 / 7,752 | 73 / 266 / 485 | 45 / 71 / 101 |
| Two owners | 64 / 177 / 170 | 1,089 / 5,824 / 5,156 | 56 / 289 / 271 | 38 / 133 / 119 |

Joined tables got cheaper, and the others cost about what they did. The goals are 1.7 times an unfenced table for one inserted row,
3 times for 100, and 1.6 times for a read. Inserts miss them, reads are about there, and reads of a table with two owners are far off.
The connector has what the prototype left out: a second policy, the audit of closed writes, and announcements by subject.

The first build made updates dearer than 0.3.0's. The server prepares a policy up to three times for each update, and parses each
CHECK constraint anew for each statement. Each step was measured in a sitting of its own, so compare within a cell:

| Step | Update, subject column | Update, two owners |
|---|---|---|
| The first build | 76 / 308 / 225 | 45 / 443 / 279 |
| A policy's rare cases in one function, and one question for each statement in the guard of shared rows | 121 / 387 / 287 | 82 / 375 / 320 |
| A subject link's owner by a call, and not by an expression | 49 / 195 / 164 | 44 / 289 / 282 |
| The CHECK on ids as one call | 51 / 177 / 175 | not run |

The policies were only half the answer for the table with a subject column. `perf` then showed 5.8% of the time in `pg_strtok`,
against 1.6% in 0.3.0, which pointed at the long expression of the CHECK.

One run on tables of 400,000 rows, at a load average of about 70, swept a subject of 200,000 rows in 2.6 s by a subject column, 2.3 s
by a parent, and 6.3 to 7.6 s by a shared stamp. The last rebuilds a GIN bitmap for each batch, so it grows faster than the rows do.

## Other things that went wrong

- **Pending rows were found by their index.** A GIN index keeps an entry for each row that was ever pending until a vacuum, so each
  sign-up with an address would have scanned all the earlier ones. This was seen by reading, and not measured. The deferred trigger
  now settles its own row by its place, and the rows that it joins first.
- **Every change of a stamp dropped the session's cached plans**, as setting `session_replication_role` does. A trigger now sets it
  only if the table has partitions, or a trigger or a rule of the team's.
- **One snapshot for an export made its first page slow**: 0.9 to 1.5 s for 200,000 rows, as the server copies the whole result. At
  that rate a subject of 2M rows would outlast the caller. A large listing is now copied on a connection of its own, and its pages are
  empty meanwhile. A snapshot can also be older than a co-owner's erasure, so each later page checks the fences of its shared rows.
- **`cenotaph.restamp` could not mend a row whose parent was already erased**, since it only added live owners. That erasure would
  have stayed partial for good.
- **A column named `owner` or `place` made a sweep fail.** `AwkwardNamesTest` now gives tables the names that the generated SQL uses.
- **The code did not shrink.** The estimate was 12,000 lines, and it has about 17,200, against 16,500. Inferring owners is gone,
  but attaching online and upgrading three older formats took its place.

## What got worse

- A joined table is rewritten once, and has one more index. A parent has a second unique index.
- A move costs a write for each child, can deadlock with their writers, and needs `READ COMMITTED`.
- A stamp shows its owners' ids to whoever may read the table.
- A refused refill of an anonymized row names `(unknown)` unless the write names a subject. 0.3.0 kept a table from each such row
  to the erased id, which undid part of the anonymizing.
- Stamps are changed with `session_replication_role = replica`, so that the team's triggers do not fire. That needs a grant, and
  on a table with triggers each such change drops the session's cached plans.
- An export reads one snapshot, through a cursor that the server holds. It must start again if its agent is replaced.

# Attaching and upgrading while apps write

## The problem

Up to 0.3.0, `attach` was one transaction. It rewrote no row, so it could lock every table for a moment. [Stamps](postgres-stamps.md)
ended that: each row of a joined table must be written once. The prototype took 31 s for 2 million rows, which is far too long to
hold a lock. The one transaction also had a known bug. After 12 s of short waits it insisted on its locks, and an app could be ended
for a deadlock.

Databases that three earlier releases had attached had to come along too. Their owners were not stored anywhere. They followed from
joins, from the last holders of keys that had been left, and from hashes of erased subjects' keys.

The goals were that no table is locked for over a second, that no row is lost, shown or given to another owner, and that a run which
is cut short can be repeated.

All times here are from one run each on PostgreSQL 15.18, on a 32-core VM at load averages of 50 to 160. They show proportions only.

## Locks

A waiting lock stops apps as surely as a held one, so all the waits of one try end within 400 ms. That is also before the server looks
for a deadlock, so the app is not the one that it ends.

- A wait that short never cancels an autovacuum, which the server does only after `deadlock_timeout`. A back-fill is sure to start
  one. So each try first takes `SHARE UPDATE EXCLUSIVE`, which stops no app and can wait for as long as that takes.
- After a full wait has failed, asking again at once would only stall apps again. Attach notes who holds the table, and asks when they
  have gone. The first version did that after short waits too, and a test whose readers let go only for a waiter never finished.

Our first design prepared the tables one by one, and then put all rules in force in one transaction. That was wrong twice:

| | One transaction | Table by table |
|---|---|---|
| Two tables and 10 million rows under pgbench, with transactions that take them in opposite orders | 8 s of tries, with waits of up to 397 ms | Under 1 s, with waits of up to 20 ms |
| 100 empty tables | Locked for 1.2 s at a first attach, and 1.4 s at a later one | Each locked for 39 ms on average, and 70 ms at most |

While attach waits for its first table, any transaction that holds the second and wants the first queues behind it. The try is then
lost, and under load nearly every try is. No policy reads another table any more, so nothing needs the tables together. Now each step
locks one. The one transaction remains for repairs, renames and `detach`, where part of the fence must come off everywhere at once.

The goal is still missed for a table with many partitions, which must all be locked to get their parent's triggers. One with 500 was
held for 2.1 s.

Going table by table showed a leak. A first attach sets a flag that excuses writers from the lease, since no agent runs yet. A
`REPEATABLE READ` snapshot from before the flag was cleared went on seeing it, and so went on showing rows after their erasure. The
flag now counts only until an agent has published its first fences, which a sequence shows to every snapshot.

## The back-fill

It goes by ranges of pages, so it needs no key and no order. A batch grows until it takes 100 ms, and halves when it meets a lock. The
prototype's fixed 200 pages would be too long on a busy machine, and its batches waited for locks without limit.

Nothing records how far it has got. A second run reads the pages that are done, and writes none of them. All that attach records is
which links it is filling the columns for, so that a changed file makes it start over.

An older snapshot sees the rows without their stamps, which the policy takes for nobody's. The prototype relied on a concurrent index
build to outlast such snapshots. We build the indexes first, because a row that waits for its parent is found through one at commit.
So the wait is a step of its own.

Attaching took 370 s, of which 356 s were the back-fill. The cost is WAL: 8.5 GB for 10 million rows, against 6.6 GB in the upgrade, which builds the stamp's index afterwards. The two also
differ in locking each parent, so that is not the index's share alone.

## Changing an attached table's links

Stamps are copies, so a new or lost link changes every table below. We saw no way to do that online without a window. While old and
new links are both filled in, a new row is either hidden by neither policy or owned by too many. So it is one transaction with every
table locked, which attach runs by itself only for up to 4 MB. A new `reference` changes no owner, and stays online.

0.3.0 had several checks of which rows a changed link would uncover. One replaces them. It counts the hidden rows and nobody's rows
before and after, and refuses if the change has shown the former or added to the latter.

No erased key is on record any more. So a new link by a reusable key cannot tell that an erased subject had the key before, and would
give their kept rows to its present holder. We first printed a note. A test of a table that had lost its stamp column showed that a
note is a leak, and it is now a refusal.

## The upgrade

### Where the owners come from

| Option | Why not, or why |
|---|---|
| Back-fill by joins, as at a first attach | It loses former keys and cleared links, and gives a kept row to its key's next holder. In the test database it would misown or refuse 7 rows. |
| Keep 0.3.0's classes that wrote the claims | Over 850 lines, and 0.2.0 hashed and compared keys differently. A port could differ from either without our knowing. |
| Call the installed function | It gives a row's best claim only, and needs a lease. |
| **Cut the query out of the installed function** | About 100 lines. It is the text that the old fence runs, for both formats, and released texts cannot change. |

A row's claims are not all of it. A kept row on a joint account may still owe its anonymizing to an erased holder, and the old fence
recorded that apart. That query is cut out too.

### Keeping the stamps true meanwhile

The design was to pause sweeps, and run the new triggers beside the old ones. Both fences use the same function names, so that needed
a second copy of the new one. And with sweeps paused, a co-owner's reads of a shared row fail for as long as the upgrade takes.

Instead the old fence and its agent go on as they are. Small triggers mark the rows that a write outdates, and queue the keys of
changed parents. The upgrade stamps the marked rows again until few are left, and does the last of them under its locks.

- The mark takes the stamp's place, so the stamp's own index finds it. A column for it would have reached every publication.
- Handing a change on only when a parent's stamp differs is wrong. If an order goes from Ann to Bo and back, its line can be stamped
  as Bo's in between. So a row that a change has reached always hands it on.
- The old triggers fire for every role, and the old agent puts back any that is disabled. So the upgrade adds one line to their
  functions, which lets its own statements pass.
- The queues are unlogged, and so is the record of which tables have been stamped. A crash of the server loses both together.

Replacing the fence is one transaction, since the shared functions change. It took about 1 s for two tables with its last tries, and
2.3 s for 100. The releases' nodes cannot run together, so the database is closed at that point anyway. `--prepare` lets a team do
everything else beforehand.

### What it refuses

A subscriber could work out stamps from its own key records, but they might differ from its publisher's. A row that only the
subscriber takes for an erased subject's would then never be swept. It must also not switch before it has applied the publisher's
last mark. We refuse it, and have it copied anew.

0.3.0 could recover keys that 0.2.0 had forgotten at a change of type, and could follow columns that were renamed under the old
fence. This upgrade does neither. It refuses those rows and tables, and 0.3.0's `attach` can mend them first.

### How it was checked

The script `record`, beside the test dumps, has each earlier release attach a shop and run its real agent. The history has former
keys, a retaken e-mail address, kept, shared and anonymized rows, a reopening, a partitioned table and an unswept erasure. The release
itself lists the rows that it showed an app, and the upgraded database must show the same.

We also prepared the upgrade first, and then ran that whole history under the live agents of 0.2.0 and 0.3.0. Every row came out as it
does from the dumps.

As a one-off, we dumped 50 of the random schemas that 0.3.0's own model test makes, each after some erasures, and upgraded them with
every table accepted. They had keys of six kinds and of two columns, partitions, and kept, shared and anonymized rows. We gave every
referrer a foreign key, since the upgrade refuses one without. In the 23 that had been swept, apps and exports saw exactly the same rows
afterwards. In the 27 with an erasure still to sweep, we checked only that no visible row was lost. We then erased everyone under both
releases, in the 45 where the old test had got that far, and the same rows were left with the same values cleared.

On 10 million rows under pgbench, with 0.3.0 erasing 49 subjects meanwhile, the upgrade took 691 s. Of that, 118 s went on the check
that no row is in doubt, 521 s on stamping, and 24 s on catching up. No transaction failed, the longest lock wait was 205 ms, and every
stamp matched its parent.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

1. It checks the file against the tables and their rows. A refusal here changes nothing.
2. It gives each table its columns, indexes and triggers. From now on, apps' writes must follow the rules of ownership.
3. It stamps the older rows of each joined table with their owners.
4. It waits for the transactions that began before that ended. `attach --prepare` stops here.
5. It puts the rules in force, and has the server prove that every row has its stamps.

Apps go on working, except that a first attach ends by closing the tables until the agent opens them. Start the agent beforehand, and that takes two or three seconds.

If `attach` is cut short, run it again. The database sweeps nothing while a table is half attached.

### Locks

`attach` locks one table at a time, for about 40 ms and 4 ms more for each partition. Apps queue behind it, so it waits only 400 ms for a lock before it lets go and tries again. It gives up after a minute.

Stamping commits about every 100 ms, and backs off from rows that apps have locked. Your triggers do not run for it, unless they are set to `ENABLE ALWAYS`. Indexes are built concurrently.

A repair of a damaged fence, an attach after a renaming, and `detach` lock every personal table at once, for about 12 ms a table.

### Cost

Stamping writes every row of a joined table once. Leave room for the WAL, and for the table and its indexes to grow about threefold.

`examples/postgres/bench-attach` attaches 10 million joined rows while pgbench sends 300 transactions a second. This is one run on
PostgreSQL 15.18, on a 32-core VM at load averages of 100 to 160:

| Measure | Result |
|---|---|
| Time | 370 s |
| The table with its indexes | From 1.1 to 2.9 GB |
| WAL | 8.5 GB |
| Longest wait of an app | 20 ms for a table, and 138 ms for a row |
| Failed transactions | 331 of 116,138, all in the 2 s before the agent had opened the database |

### What attach refuses

`attach` does not guess whose a row is. It refuses a table with rows that lead to no owner, since no erasure could reach them. Once anyone has been erased, it also refuses
a new link or rule if a row may be one that an earlier erasure should have reached. Each refusal names one such row, and says how to go on.

Usually you delete those rows or give them a parent. Or you can **accept** the table, as in `"accept": ["public.letters"]`. You state by this that those rows are no
erased subject's. A row that leads nowhere then becomes nobody's, and stays visible.

`mvn -pl connectors/postgres -am verify` runs the connector's tests on the newest server in `/usr/lib/postgresql`, or on the one in `-Dpostgres.bin=DIR`.
`-Dpostgres.seeds=300` tries more random schemas.

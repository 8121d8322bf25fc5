# What stops a PostgreSQL store from confirming

## The problem

Erasures were complete, with clean patrols, while the same database held the rows in a detached partition, a materialized view, a
large object and a history table. One history row was written by our own sweep. A new parent table led past the fence. The doctor
warned of some of these, and nobody has to run the doctor.

## What is a fault

A finding is a fault if a count of zero could be wrong or an erased row could be read. What only costs time stays a warning.

| Case | Choice | What else was considered |
|---|---|---|
| Materialized view | A fault | Refreshing it after each sweep reads all its sources, 300 times a minute, and it shows erased rows until then. |
| Large object | A fault | The sweep could unlink it, but no policy hides it before the sweep, and two rows may share one. |
| History table | A fault, found from the trigger's text and arguments, and the functions that it calls | Counting the sweep's own inserts is exact, and is done too, but it misses the copies that each earlier `UPDATE` made. PostgreSQL records no dependencies for PL/pgSQL. |
| Detached partition, `CREATE TABLE AS` | Known by our policy or column, and not covered by `SCHEMA.*` | Without that, moving a partition to an impersonal `archive` schema took it out of the promise with no one's decision. |
| A partition that arrives with rows | It is fenced, and every erasure is verified again | Looking for erased subjects in it would scan it inside the team's `ALTER TABLE`. |
| A renamed column | A fault | Its name alone is not enough: after a rename and an `ADD`, the policy judges the old column and the sweep the new one. |

The catalogue cannot tell a counter from a copy, so the team may vouch for an object in `accept`. That list is stored by `attach`. It
was first read from the agent's file, and then the advice "attach again" did nothing until the agent was restarted.

An unclassified table does not turn completed erasures partial, since every migration would then verify them all again. If it is
later attached with rows, `attach` has them verified then.

## The cost

Measured with `psql` on 200 personal tables of 15 partitions each, 2,000 impersonal tables and 300 views, while the machine's
32 cores had a load of about 21. Three runs each:

| Query | ms |
|---|---|
| `faults.sql` | 463 to 512 |
| `leaks.sql` | 79 to 127 |
| `unclassified.sql` | 186 to 209 |
| `mend()` | 68 to 121 |
| `catalog-version.sql` | 41 to 50 |

Running the first four every second would take most of a core. They now run only when the catalogue's version has changed, which is a
sum over the `xmin` of its rows. A survey reads the version twice, and a count once. An event trigger would be cheaper still, but it
needs a superuser and does not fire for roles.

## Drafting the file

`discover` could call every table impersonal that leads to no subject. That would pass a table of support tickets with a free-text
`who`. It could also call none impersonal, and leave the team to copy a hundred names without reading them. It asks for evidence
instead: foreign keys must show the table to be reference data, and its columns must suggest no person. The rest is left out of
the file, which `attach` then refuses.

Columns cannot tell an address from a branch, as both have a street and a phone, and the wrong guess would delete the branch with
its last customer. So only a table that is named like an address is drafted as its residents'.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

| Fault | How to end it |
|---|---|
| A new table | Declare it, or list it and attach. |
| A migration after which the rules no longer fit the tables | Correct the file, and attach. |
| A table that was restored, or has lost a part of the fence | Attach. |
| A materialized view of personal rows, or an impersonal table that their triggers write | Make it a personal table, or accept it. |
| A role, function or view that bypasses row-level security | Take that right away. A role or function can be accepted. |
| A publication of personal tables | Make each subscriber a store, and accept the publication. |

While a fault stands, the store sweeps, confirms and exports nothing. Sweeps go on only if the fault is a new table or a replica that has yet to replay an attach.
Apps keep working, except on a table that cannot be fenced. If the fault may have kept erased rows, completed erasures turn partial until they are verified again.

A statement that drops or disables one of the fence's policies or triggers is no fault, because the event triggers put it back before that statement ends. If a superuser has turned those off, the agent repairs the fence within about a second, and erased rows can show until then.

An erasure is acknowledged once each replica has replayed it or has closed. A replica answers `CE002` if it is not listed, if the agent cannot reach it, or if it lags by over 1.5 s. That can delay one acknowledgement by up to 2.5 s. If yours often lag more, give the store a longer lease.

A database that loses commits could give a new customer an id that an erasure or a late write already names. So after a crash, a restore or a promotion, the agent advances each sequence of subjects' ids or joined keys. It skips at least 1,000 keys, or a hundredth of those left if that is less. It also advances a sequence that a tool has set back, once anyone has been erased, unless it went back by over half of its maximum.

An agent leaves a frozen primary after about half a minute.

An export holds one snapshot. Start it again if it fails, as it does after 10 idle minutes, when its agent is replaced, or when a co-owner of one of its rows is erased. For a subject with over 20,000 rows, its first pages are empty.

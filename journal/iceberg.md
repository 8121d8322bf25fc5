# Iceberg's rounds

## The problem

A lake cannot delete one subject cheaply. If subjects are spread evenly, a hundred erasures touch 99% of the files, so the unit of work is the whole table. And the code deletes other people's files,
so a bug loses live data. The design therefore has two aims: never lose a live row, whatever happens at any step, and spend little for each byte.

## Two rules for safety

1. **Every file that a hub writes is named for the seal, and every commit requires that seal.** The seal is an empty snapshot at the head of the branch `cenotaph`. Once it has moved, such a file is in the table or never will be.
2. **Only `Tidy` deletes**, and only files from under another seal that no snapshot has, or copies that no commit ever named. It deletes none while [another state of the table](bugs/iceberg-3-failed-commit-or-restore.md) or [another table](bugs/iceberg-2-files-that-others-need.md) needs any.

A crash, a paused hub, a second hub and a lost answer then need no code of their own. The list of expired files is one more such file, so it needs no pointer from the seal.
A commit proxy can use the same seal: it adds the same requirement to other writers' commits.

| Choice | Alternative, and why not |
|---|---|
| Our own `TableOperations` on Iceberg's HTTP client | `RESTCatalog` cannot add a requirement to a commit. It also lets the server's answer choose classes and addresses. |
| `FileIO.deleteFile` does nothing. | Iceberg deletes a failed commit's manifests. But its client may send a commit twice, and the second gets 409 although the first has landed. |
| Our own small S3 layer | `S3FileIO` stages each file on the hub's disk, where a crash leaves people's rows. Iceberg's local output does not sync, and the originals are deleted afterwards. |
| A seal is no evidence. Each job counts the whole table before it reports. | Trusting a finished seal saves a count at each takeover. But a restored seal would then confirm again what had lapsed. A count costs a thirteenth of a rewrite. |
| New files are counted every 5 s. | The first design found a late job's rows only in the next round, a day later. |
| Only a table with dead rows has [snapshots expired](iceberg-history.md). | The first design expired every older snapshot in each round, even in a table that had no erased row. |
| The seal holds the two columns' field ids. | If `generation` is dropped and added again, a reopened subject's rows read as null, and would be deleted. |
| Progress in a branch | Table properties would not raise the sequence number, and so would fail no PyIceberg append. But no commit can require a property. |

## Speed

The prototype built a record for each row, and rewrote 9 MB a second. `FileCopy` moves each column's physical values and levels, one column of one row group at a time. So it needs no code for any type,
and its memory is that of one column chunk. The least that any copy must do is to decompress and compress each page, since dropping one row shifts all that follow.

`RoundBenchmark` has 3.2 million rows of 54 bytes in 12 columns, with zstd, and 100 erasures a round that touch every file. These are one run's three rounds on four threads of a shared machine, so only the CPU times mean much. The first includes the JVM's warming up.

| For each second of the process's CPU | Round 1 | Round 2 | Round 3 |
|---|--:|--:|--:|
| Finding and rewriting | 7.9 MB | 12.4 MB | 16.3 MB |
| Counting | 94 MB | 233 MB | 213 MB |

A later run gave 6.6, 16.6 and 19.0 MB, and another 9.7, 15.6 and 18.5. In that one's profile the search took a tenth of the Java time. Most went to writing values, above all to comparing strings for statistics and dictionaries.
Copying dictionary ids in place of values would be the next step, and was not tried.

On a real hub, with SeaweedFS and a load of about 100, one whole round of 221 MB in 9 million rows took 9.8 s and 24 s of CPU. That is 9 MB a second for the search, the copy, the count and S3 together. The hub peaked at 1.7 GB.
That cluster had been upgraded from 0.5.0, and both hubs were killed during its previous round. The table's rows then equalled its twin's.

The count uses Parquet's column reader, and the search uses Iceberg's reader. Sharing the faster one would save time, but one bug could then hide rows from both.

## What the tests found

- **Manifests hold values.** An entry for a removed file keeps each column's least and greatest value, and later snapshots inherit the manifest. So a round also rewrites such manifests, and expires the snapshots that have them.
  My first rule followed the ancestors of `main`, and missed a rewrite that a rollback had abandoned. The second missed one that a tag had kept until the files were gone. A search of every byte in the table's folder found both.
- **A lapse could go unrecorded.** After a restore, the count found the rows and the round removed them within one turn, and only a turn's end was reported. The check of operators' procedures found it.
- **A round killed a Spark stream that was up to date.** A stream passes over `replace` commits without moving its offset, so on a quiet table it still rested at a snapshot that then expired. Each move of the seal now also appends nothing to `main`.
  A restart with the trigger `availableNow` still fails once the stream's first snapshot has gone. It did so on the plain twin too, after Spark's own `expire_snapshots`.
- **A move of the seal failed an append for good.** It raised the table's sequence number and left `main` alone. So a writer's requirement held, and SeaweedFS's catalog called its stale number a bad request, which no engine retries. The same empty append makes that an ordinary conflict.
  A seal with no parent may repeat the last number, and would disturb nobody. But if a staged write landed first, it would lower the table's number, and Java's clients refuse to load such a table.
- **An append was lost, and the catalog was at fault.** The check of procedures found 54 rows fewer than in the twin. The metadata files showed that SeaweedFS 4.18 had accepted the append and a hub's rewrite as the same version.
  With no hub at all, two threads that set properties lost 13 of 198 acknowledged commits, and none of 200 behind a lock. The check now uses Iceberg's own catalog, and still writes during rounds.
  A hub cannot probe for this, since the probe's own commits could destroy another writer's.
- **SeaweedFS takes only Iceberg's own layout**, so all of a hub's files are under `data/`, and the list of expired files is Avro.
- A node's JVM is told of four cores, so the launcher passes the true number.

## Known limits

- A tag that is created between the last load and the expiry's commit is dropped with its snapshot. No requirement can say "no new reference", and Iceberg's own expiry has the same window.
- A staged snapshot without `wap.id` looks like a dropped branch's, and expires if it has dead rows.
- A hub that wakes from a pause may finish a copy after the round has ended. The next round deletes it.

## The commit proxy

It is not built. It rewrites other writers' commits, so it may start only once a tester has found no loss in the rounds. The second review [found two new losses and a false "settled"](bugs/iceberg-2-files-that-others-need.md), whose fixes nobody else has tried.
None was in the copying of rows or in the commits. All lay in deciding which files may go, which is where the next review should look.

This is the sketch, for an estimated 700 to 900 lines:

1. Forward each call through `BackgroundStore.serve`, with the caller's token.
2. At a commit, pass a barrier, and judge the new files with `RowFences`.
3. Copy the dirty ones with `FileCopy`, and rebuild the manifests.
4. Require the seal, and refuse updates that are unknown.
5. Leave the originals to `Tidy`, which stays the only code that deletes.

## Details of 0.6.0

The manual gives the rule, and leaves these details out.

Each step of a round adds an empty append to `main`. Between rounds, the hub counts each new file within seconds. A hub that starts or takes over counts the whole table first.

A catalog drops a tag or branch that is made at the very moment at which its snapshot expires. The hub puts it back, with the same snapshot id and rows, before it counts or deletes anything.

A staged write counts as published while `main` descends from its cherry-pick, or once it has itself been the head of `main`.

A hub that sees a table's metadata leave its folder, even while the store is paused, leaves an empty file `moved-at-TIME` there. Later rounds in that folder wait for `cenotaph.abandoned-until-ms` too.

A table is refused for metadata files that lie outside the table's folder, or whose names have no UUID, such as `v7.metadata.json`. A restored catalog would overwrite those. Setting `cenotaph.abandoned-until-ms` to `9223372036854775807` gives up all other states, and lifts this refusal.

Certificates do not say how many rows a round removed.

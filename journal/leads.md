# Leads

These are suspicions that nobody has yet shown or ruled out. Each comes from an independent tester or a developer of that area, and speaks of the code as they saw it.
A lead that shows becomes a bug in [bugs](bugs/), and one that does not is [listed with the reason](leads-ruled-out.md).

## After the fixes of 0.7.0

Four independent testers tried some of the fixes, and found 23 bugs, of which the fixes had caused 16. So more are likely in the fixes that nobody has tried: those to Iceberg, Redis, buckets, recoveries, a lost log, mending, and PostgreSQL's failovers and subscribers.
Nobody has tried the mends of those finds either. Most of the new tests were only seen to pass, and [a reading of the changed tests](bugs/changed-tests-of-0.7.0.md) lists some that are weaker.

Seen once, on an overloaded machine:

- In `PutBackDiskTest`, a write ended `Unknown` after all three copies had been killed. It was not traced. A start now waits for the members' marks (`WitnessedLog`), so look there first.
- `RepeatedAppendTest` lost its leader while its JVM paused for 0.3 to 0.9 s at a time. An election begins after 600 ms.
- At a load average of 270 on 32 cores, `SlowLeaderTest`, `RatisFaultsTest.aLeaderWhoseHandOverFailsAtOnceTakesWrites` and the Java library's `ConformanceTest` on MySQL each missed a deadline. The replication's code has not changed since 0.6.0. None was traced further.

Not measured, or not done:

- The fixes' cost to `main.json` was not measured. An only copy's full backups, and the witnesses' round for each signed document, are the likeliest to show.
- The simulation's seeds no longer find the mutant `lease-ignores-drift`, which `LeasesTest` now catches. `new-disk-is-heard` took them 750 s on shared cores.
- Some code for feature levels below 6 is left, though no node can run them.
- Of the limits at peak load, only [peak-3](bugs/peak-3-splits-with-crashes-does-not-end.md) was traced. peak-2 and peak-4 to 7 were not, so they have no files.

Built-in stores:

- A bad block that a Lucene merge meets probably still ends the node. A blob over 1 MiB that fails as it streams starts no check.
- Only a purge gives borrowed segments back. A split's cleaning restarts after a crash, and shows no progress.
- An append log's `rows` that is put back to before the upgrade passes (0.6.0 deletes the stamp there, so its absence is allowed).
- A node with old `rows` in one shard does not start at all. It could move that data aside and roll forward by itself.
- The cost of an only copy's full backups under load was not measured (up to 4 bytes written per byte of log).
- RocksDB now runs without `paranoid_checks` outside scratch copies. A failed sync of its folder during a flush would be retried, and not end the node.
- A damaged replica with no room to mend asks for a fresh backup every 30 s, with no pause like `Reseed`'s. On an only copy each now copies the whole store and displaces an older backup.
- `Room`'s claims are counted for the process and not for a disk. So a backup's claim on its own volume can fail a purge on the data's.
- `shard-N-lost.json` is never deleted, and `KnownLoss.read` does not catch damage to it.
- `removeOthers` holds the purger's lock through a search store's whole `shed`, so purges of erased rows wait for it.
- `SeedSwap.carryOut` can now move the old log away before the new one is whole. A crash there leaves no log.

The authority, recovery and clocks:

- A member whose disk was emptied, and that keeps its name, still starts with no marks of commits. Only changes of members hand them over. A recovery does not either.
- The marks of commits travel in one gRPC message (at most 512 bytes a copy); not tried with thousands of copies.
- Each signed document now costs a fence command and a round of the witnesses. Bulk certificates were not timed.
- No alert names a member whose clock is off.
- operator-25: a leader whose bundle has an older token than the one that `store add` listed would revoke the newer. The remedy is another `--new-token`. Later members' tokens (member list) are not covered.
- On a cluster that had takeovers before level 7, a shard with none since has exact counts only when its copies agree.
- After a total loss, `SurvivingBackups.moved` chooses the copy with "the newest rows" by each node's own `taken_at`. A backup that is dated ahead, as in clocks-2, may have the newer copy shed. That could be rank 1.
- `SurvivingOrders` chooses a recovered pause, limit or lease by the members' clocks.
- A member with a fast clock refuses a sound hold as expired, and a sound due date as past (`HoldRoutes.place`, `ErasureRoutes.changeOrRefuse`).
- `webhook-timestamp` is the leader's own clock, so a receiver that checks it would refuse every message for as long as that member leads.
- `Purging` counts its deadline after a restart from the time of day, so a clock that was set back begins the hour again.
- I did not try hubs with services, a change of CA under faults, moves or splits under TLS, wrong clocks with leases or recoveries, or a drifting monotonic clock.
- operator-23 with three copies, with a damaged fence log, and with a kill within a second of the acknowledgement.
- operator-21 for issued certificates, and for the last second of a busy cluster.
- operator-22 on a replica or a rebuilt copy that takes an older backup, and on a bucket.
- `NodeHome` is in the spool, which moves with `log_dir`. A log that is copied to a new `log_dir` without its spool may leave the old files unnamed.
- `init --new-keys` with neither `keys.json` nor `hosts/` makes a new seal key with no warning.
- Not tried: a hung archive, five members, `recover` under load, and repeating lost reopenings in their order.

Holds and kept rows:

- An answer of `old` in a lake covers undated rows that arrive before its round has ended.
- Dropping the foreign key by which kept rows refer to a held parent row leaves the parent with no rule that asks about holds.
- A fenced service that does not answer within 2 s is taken at its record when a subject is reopened.
- `verify` does not check a certificate's `held`, which names no hold. A row that another subject's hold keeps shows a date that has passed, and no `held`.
- `Sweeper`, `ObjectSweeper` and `UndatedRows` still call `reopenedBefore` for ordinary rows. Only kept rows and background stores go through `Erased.fateOf`.

Services:

- A restore into a running server that undoes only the last second's guards is trusted until the hub sets them again.
- A PostgreSQL clone that is started with no promotion has its origin's name, and is distrusted only after its guards are behind for ten seconds.
- A guard from a forgotten reopening is missed if the total loss came before a hub had passed that reopening, until a sweep or the patrol counts the subject.
- The name of a PostgreSQL server needs `pg_walfile_name`, which hosted variants may lack. It is not tested on any.
- While kept rows are in doubt (hunches-15), the erasure still says complete.
- With several transaction managers and no primary one, the Spring starter makes its own, which may not flush JPA before the tally.
- Under open-in-view with replica routing, `fence.read` checks in a read-only transaction, which may go to the replica and so need a hub.

PostgreSQL:

- A table that moves and is restored whole (`pg_restore -t`, then `attach`) is not treated as a loss of moves, and its rows are not compared with the swept keys.
- A trigger that copies from an ordinary (deleted) row into another subject's ordinary row at an app's write passes as the app's own copy.
- A `tsvector_update_trigger` column that 0.6.0 left stale by a wider `anonymize` (ledgers-9) is not found again at the upgrade. Neither is a copy whose trigger was dropped before the upgrade. Rows that ledgers-1 to 3, 5 or 6 left as nobody's cannot be told from live ones.
- `marked_values` and `twin` draw triggers and replays, but no failovers.
- The cost of recording keys in sweeps of tables with nullable links, and of the key check in tables with `moves`, was not measured.
- I ran nothing on subscribers (ledgers-15 and 24), failovers (16 and 17), reloads (14), the race of ledgers-1, or ledgers-7 to 9, 11 and 21 to 23.
- The replica refused 171 to 180 reads at a restart of the new agent, and 108 to 174 with the old. It now closes as the agent's session ends, so test a handover to a standby agent.
- The upgrade's `doctor` names a copy but remembers nothing. A team that changes the trigger before it restarts the agent may get ledgers-13 again.
- A trigger on an impersonal table that copies between personal columns is not read either.
- Swept keys outlive `TRUNCATE ... RESTART IDENTITY`, which should act as owners-1 does.

Kafka:

- KafkaJS could commit receipts if the gate were given the consumer and an admin client. Then the hub could stop trimming by bare commits (kafka-7), and the rules for epochs could go.
- The hub believes a broker that fetches the controllers' log and never applies it.
- Kafka's client unpacks one whole record, so a record near the size of a hub's heap ends it. `max.decompressed.message.bytes` prevents that, and the hub does not require it.
- A receipt does not show a consumer that read on across a restore of the brokers, if the new log had grown past it and its first record is older than the restore.
- Two stores can name one topic with different groups, and nothing compares the hubs' files. Neither was changed.
- A restored log that has the receipt's first record, and the same epoch at the consumer's place, passes both marks. My one try did not make the consumer read on.
- Past 64 jumps the two oldest merge over records that were given, and the hub would then say that the group has skipped them.
- An `Error` from a deserializer in a partition's first Java poll goes back nowhere, since `before` has only partitions that have been read.
- A Java record with no header that cannot be parsed now throws `UnlabelledRecordException`, even if the poll was given a function that names subjects.

Iceberg:

- Flink's and Kafka Connect's commit marks are repeated, but neither engine was run. A stream that writes a branch other than `main` has its marks kept only because the branch's own commits are never expired.
- Unused delete files are dropped only in a round that has something to expire. One whose rows the owners had already compacted and expired keeps its partition values.
- Each expiry searches and counts every waiting copy of the table, so with the defaults a day reads two columns of up to seven copies. This was not measured.
- A subject column that is stored unsigned, with values above the signed range, was not tried.
- testing/outside/lake.py still takes turns with deletions and kills.

Redis and buckets:

- A preview of a bucket's subject lists every object within 10 s, so it fails for a very large one. It needs a way to say "at least".
- A bucket that ignores deletions of a subject of 1,000 objects or more is swept for ever with no error.
- Redis's patrol does not look for unencoded ids, so such a key written after an erasure is met only by a recheck.
- Sweeps and the survey of a prefix in SeaweedFS could use the calls that fail loudly (objects-3). The survey uses only the listing of versions.
- Holds were only read, and not run, with either store. Nor were real evictions, a standby agent, Valkey, or a Redis of millions of keys.
- With the filer down, a versioned SeaweedFS answers `GetObject` with 404 after 12.7 s. Only the hub's timeout of 8 s keeps an export from leaving the file out.
- `FolderPages.cut` lists the whole folder twice for each page, so a large subject's export from versioned SeaweedFS should pass its 15 s.
- A bucket's patrol rests 99 times as long as it works, and keeps no bookmark. A million objects should take hours, where s3.md says ten minutes.
- With a long lease and a dead agent, a Redis write should wait 13 s, where the manual says 10.

## After the new write path, the shared nodes and the new stores

Three testers each gave a few minutes to the new features, and reproduced eight bugs in the local fence, holds and Iceberg. So more are likely, and nobody has tried their fixes.
They did not try the monthly report, TypeScript, or a recovery with a local fence. The [recorded history](checks-from-outside.md#what-it-leaves-out) has tried borrowed values since, but never with bad blocks on two copies at once.
[Several changed tests are weaker](bugs/changed-tests-of-the-write-path.md) than they were. The change to `PostgresFailoverTest` came after that review.
[The reading of the later changes](bugs/changed-tests-after-the-races.md) lists more, and ends with three leads about replicas, Kafka and Iceberg.

Seen once, and not traced:

- A KafkaJS worker without `autoCommitThreshold: 1` holds erasures up behind an aborted job until its next one. The library cannot enforce that setting.
- In `main.json`'s [worst seconds](bad-seconds.md#where-a-slow-writes-time-goes) a write waits for its two trips to the authority, whose loop waits for a core. The disk is also slow for a while after set-up.

The write path:

- At full size half of a typical write is [not accounted for](three-zones.md#with-one-barrier-and-one-sync-for-each-node), and the tail follows machines that lose cores. Two runs at a third of the size had 13 and 15 takeovers with no fault, which were not traced.
- [One beat for all nodes](warm-floor.md) has not been compared with lanes above 100,000 writes/s, nor across zones, where a member gets every node's round at once. Replicas' reads still cost a barrier each, and a member's one `frames` thread is 40% busy.
- In memory, with eleven idle cores, a quiet second's p99 is 20 to 25 ms. The first measured second and the large subject's are [still the worst](bad-seconds.md).
- A primary allocates about 2 KB a write, and a third of that is copies of messages (`Frame`, `FrameBuilder`). Cutting it would thin out its pauses. The simulation does not cover [forwarded uploads](uploads-ahead.md).
- The disk's budget and the warden have not been timed on and off on a quiet host. In the budget's two runs the logs' median sync was slower.
- Overlapping a log's syncs gained with a stand-in for a slow disk, but nothing on the real one. [One round of syncs](one-round-of-syncs.md) ends with further leads.
- A key-value copy borrows only 2 GiB after each purge, so a run of 60 s flatters it.
- What a purge costs the tail has not been timed since [it was paced](requests-to-the-disk.md), nor since it reads its tables for damage first, which is not paced. With three copies, `restored-replica.json` has [passed only at 25,000 writes/s](measurements/write-path-trials.md#the-fault-workloads-at-25000-writess). The servers' CPU is 15% higher than before these steps, and reads are slower.
- `SalvageTest` once ended its JVM with status 70 on a loaded machine, and logged no cause. It passed the next 14 times.
- JDK 25 without its ahead-of-time cache was no quicker in one run. The cache was not tried.
- The bench excuses the failed writes of a shard with two copies down, and says nothing of them. Its report should count those too.

Crowded nodes and hubs:

- Each feed has its own window of 8 MiB. A node of 200 copies whose disk hangs could so be sent 1 GB.
- With 400 shards the p99 was 142 ms, and the logs' typical sync up to 5 ms on a disk that takes 1.5. The journal appends, where overwriting would be quicker. No run has yet told the disk from the collector, whose refinement takes 11% of such a node.
- Idle, a node of 200 copies takes 0.11 core 30 s after its start, and two fifths of that is heartbeats and ticks. One heartbeat for each pair of nodes would remove most of those.
- In a burst of millions of erasures on an overloaded machine, the bench saw such nodes not serve for about 0.3 s, over a dozen times. They logged nothing, and it was not traced.
- A crowded node's logs share four threads, on which an upload's value and a new epoch are still synced.
- A [gap between a hub's passes](alternatives/gap-between-passes.patch) should cut its 4.4 cores at 300 erasures a second, and has not been timed.
- On a busy machine `PassPace` stays at two turns, and a burst of 917 erasures a second drained at about 660.
- After `archive off`, every recovery needs `--archive` or `--no-archive`, for good. Bundles from before the archive was first set do not name it.

Services, Kafka and Iceberg:

- An operator cannot export an erased subject's kept rows. One open transaction of an erased subject holds up every later acknowledgement, since guards are set in order. A fix needs holes in `GuardReport.through`, and so in the model, `GuardWaits` and `acknowledged_at`. A vouch can keep its watermark.
- A Java read in a read-only PostgreSQL transaction above `READ COMMITTED` fails in an outage, even with a local fence.
- [A hold on PostgreSQL's kept rows](bugs/holds-4-a-backup-between-a-sweep-and-its-reminder.md) has not met a recovery that reorders the log, or `pg_restore`. Reminders go by position, so try the first of these first.
- The monthly report makes one read for each erasure and store, and has not been timed with hundreds of stores. No test in CI uses the Spring starter with JPA.
- A Kafka erasure waits for every older record, even if its subject has none. A filter of subjects for each stretch of offsets could confirm most after seven minutes.
- Kafka's `poll` waits for the gate between fetches, and keeps only about half of its ungated rate in batches of 5,000, and a fifth in batches of 500.
- The TypeScript library could go back after a log is cut and name its epoch, which would [let trimming go on](bugs/kafka-5-trimmed-by-a-commit-with-no-epoch.md) after a change of leader. `Trimmer` could wait for unnamed groups that have live members.
- Kafka's consumer misses a cut if the new leader's log is no shorter. Two unclean elections with no outage of 4 s might so [hide a returned record from the hub](bugs/kafka-6-trimmed-by-a-commit-of-a-replaced-log.md#found-by-reading-and-not-reproduced).
- An agent's heartbeat shares its control connection. Under heavy load it stalled for 850 ms at a start, and the standby took over.
- An Iceberg delete file is read once for each data file that is rewritten, and one table's long rewrite delays the others' counts. A lake does not count the rows that it removes.
- A hub takes only a fixed bearer token for an Iceberg catalog, and replacing it makes the hub count every table again.

## After the fixes of 0.6.0

Witnesses and Raft:

- A snapshot can still drop a purge that is queued for the log. Whether the segments that stay can stop the next start was not examined.
- That Ratis's unlocked candidate cannot elect two leaders is [an argument](guarding-ratis.md#the-terms-file), with no test or model.
- Delete `RatisFields` and review `LogRest` with the first release of Ratis after 3.3.1.

Built-in stores and upgrades:

- A member that is replaced starts with no marks of commits. Running copies tell it theirs, but the mark of a copy that is down is then on one member fewer.
- A symbolic link to a single engine file, made while the node runs, is not seen if RocksDB or Lucene deletes it before the next purge.
- A count between a split's cut and its child's first serving is inexact when the halves differ. The child could say which erasures its snapshot had already met.
- No test runs a real node of 0.4.0 beside one of 0.6.0. The refusal is tested by its header, and with two pretended releases.

Other stores:

- A subject for whom a service keeps rows cannot be reopened.
- Each new incarnation of a service reports all its kept erasures once more. That was not measured with many.
- `RedisCache` notices an interrupt only once its barrier has ended, which takes 10 s at most.
- The check for a short prefix samples 40 folders, so one folder of subjects among more like-named folders of files is missed. A request file's column is missed if neither its heading nor its values are known words.
- PostgreSQL: a crash with the same disk loses no commit, but needs `accept_lost_moves` where rows move. Evidence that tells it from a restored copy would spare that.
- PostgreSQL: at `REPEATABLE READ` each new parent asks through the second connection. A sequence that each sweep raises would spare most questions, and needs format 6.
- PostgreSQL: the upgrade from 0.3.0 has not been timed on a large database since it became one transaction.

CI:

- CI's order of stages and the quarter of the cores for computing are estimates. Set them from a whole run's table.
- The system tests still start a cluster for nearly every class, and the simulation's mutants search their seeds from 1. Those are the largest costs left in CI.
- The nodes of the Python, TypeScript, compatibility and example stages still run the optimizing compiler. `CENOTAPH_NODE_OPTS=-XX:TieredStopAtLevel=1` would make them cheaper; it was not measured there.
- Some of the seven mutants with real clusters took minutes, probably waiting out `TestCluster`'s two minutes of patience. Tests that fail at once would shorten that stage.

From the testers of those fixes:

- When the archive shows that the disks are old, the 503 names only `archive status` and `hold confirm`. It should say that the disks are old, and name `recover`.
- Removing an only store's second agent while the whole authority is down seems to leave the start waiting for `hold confirm`, since that agent is still an elector. By reading.
- A deployed cluster with no archive, in which no store node has ever started, seems to need `hold confirm` after each whole restart, and says that its disks are empty. By reading.
- By reading, a copy could raise a false `writes_lost`: it began an epoch that no other copy entered, a longer log then won, and a member that answers late gives it that log's mark before it has cut its own epoch off. `LostWrites.compareWithMembers` could wait until the copy follows a primary.
- A shard that leaves a node empties the node's folders of all but other shards' files. If such a folder is a volume's root, anything else that an operator keeps there is deleted too.
- The check that the log, backups and spool lie outside the data folder compares names, and does not follow symbolic links.
- `reopen` trusts the authority's record of a fenced service's kept rows. Just after a library's upgrade from 0.5.0, before the patrol has passed, it can reopen a subject who has some. Those rows stay hidden and the erasure turns partial at its next count, but that service refuses the subject's writes until they are deleted.
- An erasure with no address that is requested while the directory is down needs `attest`. Its message first suggests `store add --directory`, which does not help there.
- With an attested store, `recheck` exits with 3 even if the only rows left are kept ones.
- `erase --dry-run` says "no answer" from a service with an unlisted table. Only the erasure's status and the service's log name the table.
- PostgreSQL: one claimed address makes every later crash need `accept_lost_moves`, for good. A planned switchover needs it too. Neither lost a commit in the trials, and both look like a restored copy from inside.
- PostgreSQL: `doctor` does not print the lost-moves fault, although the manual says that it lists the faults. The alert has it, and begins "writes lost The database. The database".
- PostgreSQL: `attach` refuses a `tsvector` trigger under `WHEN (OLD.name IS DISTINCT FROM NEW.name)`, or after an unrelated `IF ... END IF`, although both make the copy anew. Listing the column is the way on.
- PostgreSQL: `lower(NEW.email) IS DISTINCT FROM lower(OLD.email)` counts as deciding by an erased value, and needs `accept`. So does a counter that skips soft-deleted rows.
- PostgreSQL: in a table that moves, `CE006` now also meets a transaction, or one statement, that deletes a parent under a deferred key and then clears its links. 0.5.0 let both through. Django's order was imitated in SQL, and Django itself was not run.
- No test has a node of 0.6.0 call one of 0.4.0 or earlier, though the manual says that each refuses the other.
- No test shows that promoting a PostgreSQL standby holds erasures for lost moves.
- `witness.pml` never searches late messages together with a change of rolls.
- The glossary names nine kinds of mark, but the classes do not use those names: `Mark` is the witness mark, and `LogMark`, `ConfirmedMark` and `MembersMarks` are all commit marks.
- By reading, one member of 0.6.0 in a running cluster at level 4, with another member down, can raise the level to 5. The nodes of 0.4.0 then exit.
- `OverloadTest.aThousandFullPagesAtOnce` once got `DEADLINE_EXCEEDED`, at a load of 160 on 32 cores. It now runs at the end of CI, unchanged. Whether the node or its client was late is not known.
- The simulation lost a random draw with the lease mode `always`, so its seeds take new paths. The old paths were run again only for 50 seeds with three copies.
- The authority's packages [still have cycles](authority-packages.md#what-is-left).

## Buckets and Redis

- SeaweedFS logs an error from a subfolder and leaves it out of a 200 (`processDirectory` in `weed/s3api/s3api_object_versioning.go`). A flaky link between a gateway and its filer should therefore act like buckets-1.
- `lists` names an object that was stored before versioning and then deleted by another program, while `downloads` gives 404. This was seen once (SeaweedFS issue 10681).
- An export of a foreign Redis string of 40 MiB failed once with "Read timed out", on a busy machine. The agent keeps the driver's 2 s.

## Deployments

- Not tried: changing `log_dir` or `dir` and changing it back; an upgrade in the middle of a raise; mixed releases; IPv6 hosts; memory limits; `stop` from outside a node's PID namespace.

## A total loss

- Not tried: a hung archive.

## Recovery, hubs and damaged files

These were not run.

- A move's target dies for good while its store is cleaning.
- leads-20's crash may also hit an ordinary rebuild of an append log, when the primary is damaged and the third copy is away.

## The libraries for services

- Seen once, in the control of libs-1: after a restore, a raised store's erasure went back to partial, although the hub itself had deleted those rows before. By the code, it waits for `reopened-rows`.
- Slow links, `check-service`, and addresses in a Python vendor's tracebacks were not run.

## PostgreSQL and apps

- Seen once, on a busy machine: `hold place` warned that no store which answered had a row of a subject who had two.
- Read: pgapp-21 should also follow `rename` and `fill_hidden`, which always silence triggers.
- Not tried: Rails itself, `attach --trial`, `attach --after`, and an attach under load.

## PostgreSQL and operators

- Seen twice: with a `keep` rule and no superuser, the upgrade's step 7 exits with 1, though the database is sound after step 8.
- Read: a publisher's dropped partition stays on the subscriber, which never sweeps it, so those erasures would stay partial.
- Not tried: a trial under load.

## Recorded histories

- The unregistered copy of record-1 counts as in sync, and a sound copy was written off in its favour. If it cannot lead, the shard bears one failure less than it shows. That was not tried.
- A batch that gets record-2's `may or may not` could be stored, so an app that retries it would double a log's rows or a queue's jobs.
- No recorded history has judged the brakes, an upgrade or the promises about time on 0.5.0.

## Members, the archive and reports

- While one webhook message hung for 15 s, another subject's `erasure.completed` came 15 s late too. That was seen once.
- Not tried: partitions, leases, three copies and Java clients during changes, and any heavy load.

## Requests and files

- These were not tried: a directory, TLS, five authority nodes, wrong clocks, kept rows and weaker stores.

## Moves and splits

- `Jvm.shares` counts only the shards that were laid out. A search node with 16 shards restarted with the heap for one, against reference.md. A light load did not exhaust it.
- Moving a node to another address, zones, full disks, lost unsynced writes and trimmed logs were not tried.

## Services

These come from reading. `check-service`, the TypeScript library and cut networks were not run. The one run of a whole restore gave no result within its limit of 100 s, on busy cores and for an unknown reason, so restores are untested too.

## Storage

- One bad bit in `log/level.json` or `log/members.json` keeps a store node from starting, with a JSON error and no remedy, though the authority could supply both. Another bad bit in `members.json` went unnoticed. Each was seen once.
- Not tried: network partitions, full disks, `accept-loss` with three copies, nodes with several shards, and the Java client's resends.

## Heavy use

- In a queue with 95,000 of one subject's deletes waiting, that subject's own erasure was still partial after about 30 s, since `SweepCounts.countRest` waits for them. Checkpoints waited too.
- Beside six callers that sent batches of 10,000 long ids, a single erasure once got 503. `Proposer`'s lane of erasures has no share by token or size.
- During floods of idle connections, a bystander's new connection to the authority was sometimes cut before its token was read.
- Under search values of 1 MiB with 256 MiB of heap, another subject's erasure took 25 s, on overloaded cores.
- Idle write streams hold 2 KiB each and never count as stalled, so a few frames connections could fill the memory pool for small calls too. This is read from the code.

## Cut links and full disks

- If a primary's followers lose their connections to it over a second apart, `Leader.aloneNanos` is 0 and it does not resign. The shard stalled for 22 s once, and for 3 to 10 s in six other runs.
- Twice a key-value node on a full disk ended by SIGKILL and not with 70 (D18). That is probably `Fatal`'s watchdog.
- After links-8 on most members, `recover` needs members that cannot start. An operator may then empty disks that hold the newest holds. That was not tried.
- A member list that a store node could not save is not saved again, as in links-4.
- Not tried: a full disk or a power cut during `recover`, `accept-loss` or a change of members, a full archive, and cuts of over two minutes.

## Slow links, and Redis

- By the code, `check-service` never erases a subject twice, and never asks for an export's second page.
- Seen once: a Redis key with generation 3, copied under a subject at generation 1, was swept, though S9 keeps newer rows. See open-9.
- Valkey, TLS, Redis's ACLs, standby agents and MySQL were not run.

## After the fixes: requests, holds and brakes

Not tried:

- A revoked token that repeats its own keyed change at a node that was paused is exempt from the second check, and could see that one hold or request as it is now. A call that reads only the node's own state is answered until the node hears of the revocation.

The reader cannot tell these from real ids: a heading with the ids' own form (`DSR-311` among `cus-1042`), and a cut-off last id when ids differ in length and no column follows.

## After the fixes: built-in stores

- The extra reading at each backup was not measured. It holds the upkeep thread, so checkpoints wait. A seed reads the rows twice.
- A backup's own bytes are not read back; the live rows are read just before it.
- Either end of an only copy's move may now go on alone. The simulation's move seeds pass, but the Promela models do not have that rule.
- A replica that diverges after it has reported `preparing` done can still stall the cutting.
- An engine's inner folder that is replaced by an older one, under a newer checkpoint, is not noticed.
- Data that is kept after a crash can be ahead of its idempotency keys, and a live backup of the three other engines can be too.
- A purge still stops before the engine if the log fails, so damaged rows beside a damaged log block it until a restore.
- A read that meets damage raises no alert until the next backup, move or split.
- A kept copy raises no alert of its own kind. Its node is not ready, and says why.
- No test covers the wipe's setting aside, the discarding of a seed that cannot be opened, `Inheritance.hasRowOf`, or `store rebalance --wait` after an abandoned move.

## After the fixes: recovery and the archive

- Promise V21 ("one readable archive is enough") is now "most archives", as disaster-4 needs.
- leads-7 is noticed only by the node that the shard left. It is missed if that node has lost its spool, or if the shard moves again before the node returns.
- `SurvivingBackups` compares clocks of different machines. It was not run with three copies or with replicas.
- At level 4, a recovery that forgets the old directory's retirement can leave two directories.
- `FieldFatesTest` fails when anyone adds a field to Summary, SavedControls, SavedHolds, Registration, Hosting or Directives. Add the name to one of its lists. It checks that a fate is declared, and not that it is true.
- Seen on a cluster, with no test in the project: `store add` for a store that was found by its file, and the second recovery after leads-7's `diverged`.

## After the fixes: services and buckets

These are untried.

- A fenced store's library read still hides undated rows while the operator is asked. Rule 8 would fail it, but services.md promises hiding, and the script of libs-1 needs it.
- A counted store's patrol removes rows but ends no lapse while one subject's count always fails.
- A right prefix that erasures have emptied, in a shared bucket, is faulty after a hub's restart.
- An export of tens of thousands of objects from a versioned SeaweedFS bucket may now time out, since each page lists the whole folder.
- The patrol cannot see restored objects that no listing shows. `recheck` does.
- `Testimony` has five new fields of level 5, and the audit log has the new event `reopened_rows_proposed`. A recovery's table of fields must cover the former.
- The new S3 calls are untested on AWS, like the rest.

## After the fixes: PostgreSQL, for operators

- A data-only restore of a table from before a move goes through the judge, which may take a stated stamp whose parent has gone.
- A team's restrictive policy binds from its creation, before any `ENABLE`. A trigger's copy of a blanked column is found only in a direct assignment.
- The cost of the sweep's gate and of the lease's second sequence was not measured.
- All 38 PostgreSQL mutants apply. Only the new one was seen to be caught, since a run of them all timed out.

## After the fixes: PostgreSQL, for apps

- A late write under a parent that the app itself deleted before the erasure gets `23503` with no event, or `CE005` for `(unknown)`. So does one under a key that 0.4.0 swept.
- `cenotaph.swept_key` grows for good, and lets a superuser tell whose an anonymized row was.
- The guard of pgapp-27 reads SQL text. It misses a null, and roles with `BYPASSRLS`.
- Between the upgrade's two steps, the old `CHECK` may refuse a move with `23514`. Read, not tried.
- The cost of the new triggers and of counting by partition was not measured.

## After the fixes: a tester of requests and libraries

These come from reading the code.

- `ResourcePool.isStarved` lets a large call in after 1 s if its own connection holds no large call. So many connections of one token may pass the new share of 7/16, up to 11/16.
- These were only read: the console's changes, the Java and TypeScript libraries, workers' pages and `ports.json`. Not tried: a recovery with several requests for one subject.

## After the fixes: a tester of PostgreSQL

- One `UPDATE users; ALTER TABLE users` deadlocked under load. The twin was not run under load, so a plain database may do the same.
- Not tried: subscribers, read replicas, restores, reopened subjects or changes of ids by `--after`. The migrations are hand-written SQL, and no framework ran.

## After the fixes: a tester of stores, members and recovery

- Nothing was run on mixed releases, one-way links, or the recovery of hubs (leads-3, 4, 8 and 9).

## After the fixes: a tester of services and buckets

- There was no load with faults, no vendor, no Redis export and no TypeScript.

## Witnesses, recovery and the archive

- A change waits only for the answering node's archive. With a volume for each host, bring them all to a recovery.
- A plain `hold confirm --yes` still opens the stores, as the scripts of 0.4.0 need. The console only names the commands.
- Two dead first agents make erasures 503 if there is no archive and they are most of the nodes, though their standbys serve.
- `witness.pml` and the simulation's operator lack the rule of "all but one store". The cost of waiting for the archive was not measured.
- A copy that dies between beginning a new log and saving its id still stops a recovered shard, until `accept-loss`.
- A lost store node that returns after a recovery with an unsealed revocation is not believed. Only releases before 0.3.0 made those.
- Still not tried from the old lists: a hung archive on a real mount, recovery during a change of members, `SurvivingBackups` and clocks, two directories at level 4, and leads-7 with a lost spool.
- A member learns of a second agent from `node.json`. With one store, old disks with a file from before that agent do not wait for it. An archive that is set in the very restart which upgrades a node, or together with a wiped disk, counts as a witness at once.
- A recovered reopening's `reopened_at` in status and lists is still the recovery's time, since clients use it as a flag.
- If the nodes of a store that was retired after the backup still run, their old marks count in a recovery. That was not tried.
- `witness.pml` has neither second agents nor the archive's rule.

## The authority's members

- A newcomer that dies in the second between being counted and being seated holds up its addition until it returns or is removed. At level 4 it cannot be removed then.
- The simulation has neither `Clearance`, listeners, blockers nor partings. `startup.pml` still has a fixed membership. I ran no change of members with 0.4.0 in the cluster.
- A running member beside an uncleared majority answers "cannot reach a leader", to `hold confirm` too. The command then tries the next member, but a lone `curl` gets no advice.
- From the old list: the replica's set-aside backup that holds a split.

## Repairs and full disks

- A moved copy that has only a trimmed log is deleted, with that log's later writes.
- Seen once by a tester: a nearly full follower that is restarted stays at "Its data is catching up" until it has room, so `start --wait` and `recheck` do not succeed.
- A queue's dead letters in a repaired gap were not tried.
- Only members that heard a commit remember it, so replacing members while a store is down may hide a disk that went back.
- `Swap.canStandAlone` goes by the node's name. The new end of an only copy's move, put back while the old end is dead, was not tried.

## PostgreSQL: failovers and restores

- `KnownKeys` passes over a sequence that the agent may not update, or that counts down or cycles.
- `doctor` does not know that a database has older rules than its agent has seen.
- An app that supplies its own integer keys in a column with a used sequence can get `CE004` for a skipped one.
- The costs of the look-up of skipped keys and of logged sequences were not measured.
- Still untried: the exit code of step 7 of the upgrade from 0.3.0, a publisher's dropped partition, and a trial under load.
- Read: two agents that both call their own server `localhost` take a deposed primary for a restore.
- Read: a recovery does not ask agents for the served history, so an agent that was away can meet an old one. An agent with a new disk does not close a database that has lost its whole fence.
- Read: a table that is joined by several keys has no guard on swept keys for the second after a sequence is reset.
- Read: a restore loses the swept keys of rows that were newer than the backup, so a late save of such a row with a null link may be accepted.
- Seen twice, with 12 clusters starting at once on four cores: a freshly attached database did not open within 90 s. The logs were not kept.
- Not tried: large `COPY` loads, point-in-time recovery, and a crash of the primary under load.
- A backup that is taken between a move and its dating has the move, but by the code it still needs `accept_lost_moves`. Seed 2 of `RandomHistoryTest` seems to meet that.

## PostgreSQL: rules and sweeps

- pgapp-38 needs a judge that runs after the update. I made no attempt; its journal file says why no narrower trigger helps. open-6's cursors are argued, and not attempted.
- `TRUNCATE` and `CLUSTER` fire no event trigger, so they should still get `55006` after a pending row. The manual gives the way on.
- A table in `accept` for another reason has its doubtful rows unmarked at the upgrade.
- A live row can still pin a hidden one by a composite foreign key, or by one that is not from subject column to subject column.
- A subscription that lacks `cenotaph.swept` is a fault, but its tables stay open with their stamps' names unchecked.
- The cost of the extra call in the policy of shared tables, and of the patrol's look for lost owners, was not measured.
- Read: a team's `BEFORE UPDATE` trigger that is `ENABLE ALWAYS` or `REPLICA` runs during a `blank`, unchecked, and could keep the old value.
- Read: an old row that fails a `NOT VALID` check should stop its own anonymizing, and a move of its parent, with `23514`.
- In a table that moves, clearing a subject column that has no foreign key frees the row, even if the same transaction deletes the user.
- A live row that has a `blank`'s exact text clashes with it unnoticed under a deferrable unique constraint.
- Read: a double-entry journal that a house account's posting also points at may be hidden with its customer, and keep that erasure partial.

## Services, buckets and Redis

- All leads on AWS, the Redis agent's timeout and `check-service`'s gaps are untried.
- The cost of the search for forgotten tables and of downloads through hubs was not measured. Downloads were not run with TLS or a proxy.
- A restored directory that has a subject's rows but not its address still settles as `not_checked`. A hold that is placed between a hub's question and its call to a vendor is missed.
- Seen: a manual store's pending line says that it is at work, and does not name `attest`. `status` does not mark an overdue erasure. A settled erasure's printed certificate says "First complete at: unknown".
- Seen once: a certificate said that a retired manual store was not checked "because the subject had been reopened or had no identifier". Neither was so.
- Seen once: the Python library's `export` fails with advice to use `--without`, but has no such parameter. Nor has TypeScript's.

## From a tester of five members

- A recovery during a removal makes the leaving node a member again, as N9 says, but its output does not mention that. By the code, the audit trail keeps `authority_member_removed`, and no event undoes it.
- With the first two of five members paused, each command took about 30 s, and the Python library 6 s. A third hung member, of seven, may make commands fail.
- fives-1 should also let a revoked token act, and a cancelled request start. fives-2 should also replay a discarded lifting of a hold. Neither was tried.
- The random runs drew few whole restarts and disk faults, because the cores were busy.
- Not tried: deployed hosts with bundles of different ages, a recovery that is cut short, and full disks or power cuts during a change.

## From a tester of the rolling upgrade

- "Going back after a raise" does not mention services, buckets or Redis either.
- I did not run Redis, queues, webhooks, standbys, `init` with TLS, five members, the TypeScript library, or 0.4.0's Java and Python clients.

## From a tester of the stores' repairs

- In one run a restarted resting follower stayed at "Its data is catching up", so `start --wait` had not ended after 25 s, and `recheck` exited with 3.
- A search store was still purging when the command returned after a repair, and its data had erased bytes 7 s later. I did not wait longer.
- I did not try the TypeScript library, `erase --by`, relays, leases, or a replica's cut link. I did not aim a takeover at a job's batch of over sixteen writes.

## From a tester of the witnesses

- While the stores are closed, `up` waits five minutes and exits with 1. It leaves the authority running. I saw this once.
- I did not test agents, five members, clusters from `init`, or a slow archive.

## From a tester of PostgreSQL's failovers

- Not tried: the upgrade on 18, an upgrade with 0.4.0's leftover rows, older rules, and the clean-up of anonymized rows. I only read those changes.

## From a tester of the fixes to Redis and buckets

- An export of 1,100 small objects from a versioned bucket once passed Python's 30 s, at a load average above 140.
- By reading: a hub of 0.4.0 ignores `?unanswered=true`, so live subjects' writes that are handed in to it leave no event.
- I did not run TypeScript, MySQL, `FolderWalk`'s page ends, nested prefixes, mixed hubs or `delete-newer-rows`.

## From the last testers

The core:

- `restore --no-archive` says "too few store nodes left" when all are there. With a hung archive, `erase` says that no node answered, and `/v1/archive` has no `problem`.
- Attestations may crowd out commits when CPU is short. A set-up of 14 stores with three copies failed on four cores, and one sample found the busiest thread in `Witnesses.judge`.
- A member that is down during `accept-loss` keeps the old mark in `CommitMemory`, and may raise `writes_lost` again when it returns.
- A member with a hung disk took the whole 15 s to stop, so its stop probably does not count as clean.
- A store with three copies briefly answered 421 after `hold confirm` or `accept-loss` had exited with 0.
- The wait for the members' sync was not tried with a really full disk.

PostgreSQL:

- Attaching a blob that was committed earlier counts as a move, as with Active Storage. Such an app gets the alert about lost moves after most restores, and it names no table or subject whose moves to repeat.
- Some harmless triggers fail a sweep until their column is in `accept`. One finds its row by a column with no foreign key, and one is guarded by `OLD.deleted_at IS NULL`.
- Under a natural key, a late copy of a row from when it was nobody's is accepted. A text or composite key is unguarded if its table is joined by another key too.
- Caching the newer fences in the transaction would spare a `REPEATABLE READ` cursor its tenfold cost after an erasure. The cost of `in_cursor` for each statement was not measured.

Services, buckets and Redis:

- A beat that lands between a vendor's hub reading the directory's mark and announcing it may briefly advise `attest` with no restore.
- Seen once: `delete-newer-rows` deletes the directory's newer address, while the vendor keeps that address's rows under its earlier attestation.
- Seen once, on a busy machine: a `RedisCache` write on a barrier took 16 s to answer `Unreachable`, where the manual says 10 s.
- By reading, a stalled download holds one of a hub's 36 places for ten minutes.
- The libraries search other apps' schemas, where a column of the same name may hold other ids. The search of JSON was not timed on a large table, and may pass the hub's 10 s.

## After the fixes: checks still to make

- latch-7 and the reader's half of latch-6 have no test. The tests of seal-3, sync-1, sync-2, vault-6 and ward-2 were never run without their fixes.
- No tester has tried the fixes of sync-1 and 2, ward-1 to 5 and 7, or vendor-1 and 2.
- The fixes' [cost](measurements/cost-of-0.5.0.md) has been measured only under heavy load on built-in stores. The brief's three failures, `machine-loss.json`, `reshape.json` and `soak.json` have not run on them with three copies.
- `store-down.json` once had 83,356 failed writes, with three copies at 100,000 writes a second on a saturated machine. It was not traced.
- These were each seen once: workers stopped after a takeover, `RebuiltCopiesTest` hung, a write waited 16 s with no fault, 46 writes ended `Unknown` in a bulk erasure, five gets missed a row in a split, four splits at peak never reported, and the small bench failed three writes.
- An independent reader lists [fixes that are left to try, and cases that changed tests have lost](bugs/changed-tests-of-0.5.0.md), and so does [a later one](bugs/changed-tests-of-0.5.0-later.md).

# Leads

These are suspicions that nobody has yet shown or ruled out. Each comes from an independent tester or a developer of that area, and speaks of the code as they saw it.
A lead that shows becomes a bug in [bugs](bugs/).

## The libraries for apps

- `StoreRoutes.follow` ignores a map whose shard count is no multiple of its routes', and `update` can leave the routes partly grown.
- Seen once: `erase_many` with generation 3 gives `reopened` for a subject who was never erased.

## Buckets and Redis

- SeaweedFS logs an error from a subfolder and leaves it out of a 200 (`processDirectory` in `weed/s3api/s3api_object_versioning.go`). A flaky link between a gateway and its filer should therefore act like buckets-1.
- On AWS, a PUT into a bucket with a default retention needs a checksum (aws-sdk-php issue 1694, kopia issue 711). Placeholders and signed URLs have none, so they should get 400, reported as "check the region".
- On AWS, an archived object cannot be read until it is restored (botocore's reference, `InvalidObjectState`). One such object should fail its subject's whole export, and `downloads` should sign a URL that does not work.
- `lists` names an object that was stored before versioning and then deleted by another program, while `downloads` gives 404. This was seen once (SeaweedFS issue 10681).
- `BucketSettings.overlaps` compares endpoints as text, and never runs in a cluster from `init`. With the prefixes `""` and `people`, erasing the subject `people` should empty the other store.
- `S3Calls.folders` fails if over 1,000 folders begin with `ID@`. So the subject `info` cannot be exported where other ids are e-mail addresses.
- An export of a foreign Redis string of 40 MiB failed once with "Read timed out", on a busy machine. The agent keeps the driver's 2 s.
- `RedisConfig.connect` sets no limit on waiting for the pool, so many `onLease()` threads should wait far beyond 10 s for a frozen server.

## Deployments

- An authority leader whose hand-over fails needs nearly all of its 15 s to stop (D18). With the other two paused at its SIGTERM, seven stops took 14.4 to 15.7 s, and one of them passed 15 s. One `stop` on busy cores, with no fault, took 21 s. A kill at 15 s would turn the clean stop into a crash. A thread dump shows `RatisServer.close` waiting in Ratis's `PeerProxyMap.close`, and `Replication.close` closes the two groups in turn. End the channels at once, and close both groups together.
- A replica that is restored while its primary is down sets a backup aside. It keeps it even after logging "The primary has all that a restore set aside". A later split then stays in `cleaning`, by the code for seven days, and drains are refused. Neither `/v1/splits`, health nor the log says why. Seen once.
- With the audit group's Raft port dropped, health shows nothing either. Seen once.
- With five hosts in the zones a, a, a, a, b, `init` puts two authority nodes on one host and none on another, and zone a still has a majority. deploying.md says that each gets its own machine. Seen once.
- `--ca-key` refuses the output of `openssl ecparam -genkey`, which begins with `EC PARAMETERS`, and its message speaks of a password.
- Not tried: changing `log_dir` or `dir` and changing it back; an upgrade in the middle of a raise; mixed releases; IPv6 hosts; memory limits; `stop` from outside a node's PID namespace.

## The console

Not tried: a hold's expiry, overdue erasures, a look-up by e-mail address, and the screens for PostgreSQL, weaker stores, recovery, moves and splits.

## A total loss

- After a `restore` of the authority, the drained and removed ledger-0 was back as a `node_down` alert. It was seen once.
- Once, under heavy CPU load, `hold confirm` exited with 5 straight after `recover` had said "Recovered".
- `SurvivingMembers.after` is not given the archive's or the backup's member list. After a total loss, an old bundle could make a removed node a member again. This is from reading.
- Not tried: a hung archive, recovery under write load, recovery during a change of members, five members, and hubs.

## Recovery, hubs and damaged files

These were not run.

- A move's target dies for good while its store is cleaning.
- An old bundle makes a removed authority node a member again after a total loss. members.md promises a refusal only if a surviving node knows better.
- A three-copy drain with one copy down might take the primary's damaged rows with only two faults, if the leaving follower does not take over in 5 s.
- leads-20's crash may also hit an ordinary rebuild of an append log, when the primary is damaged and the third copy is away.
- Buckets should share leads-3 and leads-8, and `reopened-rows` should also pass the freeze after a recovery.

## The libraries for services

- `psycopg_pool`'s `getconn` should run the pool dry, since the library only closes connections. It was not run.
- By the code, libs-4 also happens if a vendor has `--needs` before the accounts service is named the directory.
- Seen once, in the control of libs-1: after a restore, a raised store's erasure went back to partial, although the hub itself had deleted those rows before. By the code, it waits for `reopened-rows`.
- While a service was down, one library `export` was sent again and again, and added many entries to the subject's audit trail. By the code each is `subject_exported`, though nothing was delivered.
- Slow links, `check-service`, and addresses in a Python vendor's tracebacks were not run.

## PostgreSQL and apps

- Seen once: `CREATE TEMP TABLE staging (LIKE orders INCLUDING ALL)` cannot be filled, since `cenotaph_generation` has no default.
  That is the obvious way round the ban on `COPY FROM`.
- Seen once: a `WITH HOLD` cursor that had not been read gave an erased row after completion. The manual excepts only one that was
  being read.
- Seen once, on a busy machine: `hold place` warned that no store which answered had a row of a subject who had two.
- Read: two orders for one address may deadlock in `claim.sql`, as in pgapp-20, if other rows join the address.
- Read: the hash of pgapp-32 also guards against a parent that changes its owner and partition at once. A `BEFORE INSERT` trigger
  would defeat it too.
- Read: pgapp-21 should also follow `rename` and `fill_hidden`, which always silence triggers.
- Not tried: Rails itself, `attach --trial`, `attach --after`, and an attach under load.

## PostgreSQL and operators

- Seen once: after the upgrade's step 5 and 0.3.0's own `attach`, that release's exports have `cenotaph_owner`, with values such as
  `!written`. On a shared row it would name the co-owners. The manual says that the columns do no harm.
- Seen twice: with a `keep` rule and no superuser, the upgrade's step 7 exits with 1, though the database is sound after step 8.
- Read: the upgrade checks new `owned` columns while the older agent still erases, which is the gap of pgops-1.
- Read: 0.3.0's `detach` after step 5 leaves stamps that go stale, and a new first attach would trust them.
- Read: `pg_upgrade` from 15, or a dump, empties a subscriber's `pg_subscription_rel`. It would then confirm with no marker.
- Read: a mention by `via` that is added under load gives rows a null stamp for a moment, which a subscriber's constraint would refuse for good.
- Read: a publisher's dropped partition stays on the subscriber, which never sweeps it, so those erasures would stay partial.
- Not tried: a trial under load, synchronous replication with a dead standby, and a promotion that loses WAL.

## Recorded histories

- **split-2 may need no old data.** In one run a three-copy node lost only its data folder a minute after a split had ended, at the end of a drain. The store cleaned again, and four
  certificates got a later `first_completed_at`. `CopyContext.heldModulus` gives an empty folder the first modulus, and `SplitLedger.started` then clears the parting. If the other half has
  a copy down, complete erasures may become partial. One try with a single copy did not show it.
- The unregistered copy of record-1 counts as in sync, and a sound copy was written off in its favour. If it cannot lead, the shard bears one failure less than it shows. That was not tried.
- A batch that gets record-2's `may or may not` could be stored, so an app that retries it would double a log's rows or a queue's jobs.
- `ErasureRoutes.cancel` and `approve` also judge by the present state before the saved outcome.

## Members, the archive and reports

- `RatisServer.followFrom` restarts the election timer with a vote request in the name of whoever has the member's vote. Ratis drops that request if that node has been removed. After a split vote among five members, a restarted member could so keep its first timer of 20 days, and never stand.
- After one failed `installSnapshot`, the leader did not try again for about a minute, and logged no reason meanwhile, though N7 promises one every 10 s. That was seen once.
- Ratis refuses a hand-over while a newcomer is catching up, so a leader that is stopped then should leave an election behind.
- `authority list` shows a node as `joining` until half of the store nodes have heard of it. In that phase `MemberLedger.remove` refuses to remove it, though the manual says to.
- `SurvivingMembers.after` takes the removed names only from running nodes and the recovering node's file, and not from backups or the archive. After a total loss, a name could be used again.
- `ArchiveFolder.replay` does not check that indexes follow one another. A file of commands that is cut short, with a later one after it, should be replayed over the gap.
- While one webhook message hung for 15 s, another subject's `erasure.completed` came 15 s late too. That was seen once.
- Not tried: partitions, leases, three copies and Java clients during changes, and any heavy load.

## Requests and files

- A CSV file that is cut off in its last id passes as a short row: `Cy,104` for `Cy,10437,2027-01-02` gives the id `104`. The reader was seen to accept it. It could doubt a last row that is the only short one and has no line end.
- The reader also accepts a row that is commented out (`#T-2,cus-2`), a line of JSON as an id, and a first line such as `Column1` or `DSR-311`.
- By reading, `purge` and `recheck` write a new audit event at each sending of one key, and `retry` answers a repeat with 409.
- By reading, `DirectoryLookup.requireNoOther` uses `available()`, so `erase --by email --yes` drops a second address that a slow pipe brings, and exits with 0.
- By reading, an endpoint that accepted `erasure.completed` just before the leader died is not told if that erasure turns partial before the message is sent again.
- `erase --due 1970-01-01T00:00:00Z` warns that the date has passed, and sets the default. `webhook add` accepts a port above 65,535. Both were seen.
- These were not tried: a directory, TLS, five authority nodes, wrong clocks, kept rows and weaker stores.

## Moves and splits

- `Jvm.shares` counts only the shards that were laid out. A search node with 16 shards restarted with the heap for one, against reference.md. A light load did not exhaust it.
- After `node drain` without `--wait`, `store copies STORE 3` gets a 500 where M15 promises a refusal. This was seen once, from `subList` in `ShardRoutes.raise`.
- Moving a node to another address, zones, full disks, lost unsynced writes and trimmed logs were not tried.

## Services

These come from reading. `check-service`, the TypeScript library and cut networks were not run. The one run of a whole restore gave no result within its limit of 100 s, on busy cores and for an unknown reason, so restores are untested too.

- `StoreReads.page` gives an empty last page when the subject is erased during an export, and when rows called `new` have just been restored. Such an export may look whole.
- An attested Python service that is given addresses through `--needs`, but declares no `needs`, logs tracebacks that can quote them.

## Storage

- One bad bit in `log/level.json` or `log/members.json` keeps a store node from starting, with a JSON error and no remedy, though the authority could supply both. Another bad bit in `members.json` went unnoticed. Each was seen once.
- `Collector.collect` claims room for the live blobs of all doomed packs at once, which can be far more than `proof.md` says that a purge needs.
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
- An authority node on a full disk stays up for 30 s with a term that it could not save.
- By the code, a replica appends a resent value to links-2's partial file, calls the primary's log damaged, and fetches a whole backup.
- A member list that a store node could not save is not saved again, as in links-4.
- Not tried: a full disk or a power cut during `recover`, `accept-loss` or a change of members, a full archive, and cuts of over two minutes.

## Repairs

These come from reading, and were not run.

- `accept-loss` does not seem to ask a copy that is shedding. If the new copies are lost while the old node is down, that node should delete the last rows on its return, as in mend-1.
- An only copy that has moved, or whose log is trimmed, loses its data and backups. `accept-loss` should then say "No copy held a write" and discard a sound log with the newest writes.
- `inquire` reports a log's end without reading it, while the repairing copy reads its own. Two copies with damaged logs may each send the operator to the other.
- In mend-5's state, `backup` on a follower should fail as "far behind" while the node with the set-aside backup leads.
- mend-4 should also hold for a backup of another laid-out shard or another store.
- mend-7's short lineage should change the ids of a queue's older jobs.

## Slow links, and Redis

- The libraries set no limit on an idle transaction. A sweep whose database connection falls silent should keep the mark locked, and stop that service's erasures until TCP gives up.
- `SWAPDB` should keep the seal, so a swap back within the lease could show an erased subject to `onLease()`.
- By the code, `check-service` never erases a subject twice, and never asks for an export's second page.
- Seen once: a Redis key with generation 3, copied under a subject at generation 1, was swept, though S9 keeps newer rows. See open-9.
- Valkey, TLS, Redis's ACLs, standby agents and MySQL were not run.

## After the fixes: requests, holds and brakes

Not tried:

- A file's first part does not reserve the limit for its later parts. If the same token spends its allowance elsewhere meanwhile, the first part is erased and the rest wait.
- A revoked token that repeats its own keyed change at a node that was paused is exempt from the second check, and could see that one hold or request as it is now. A call that reads only the node's own state is answered until the node hears of the revocation.
- A node that is paused between reading the clocks and proposing a request shortens that grace period by the pause.
- A request's `requested_at` and default due date still come from one node's clock.
- If two tokens' requests for one subject both have tickets, the certificate names only the one that started first.
- A keyed repeat of `delete-newer-rows` also orders a store that has reported newer rows since the first sending.
- A list that is edited between two runs of `--yes --include-reopened` counts as a new list.
- From the testers, and untouched: `erase --by email` drops a second address from a slow pipe, `--due 1970-01-01T00:00:00Z` sets the default, and `webhook add` takes a port above 65,535.

The reader cannot tell these from real ids: a heading with the ids' own form (`DSR-311` among `cus-1042`), and a cut-off last id when ids differ in length and no column follows.

## After the fixes: built-in stores

- The extra reading at each backup was not measured. It holds the upkeep thread, so checkpoints wait. A seed reads the rows twice.
- A backup's own bytes are not read back; the live rows are read just before it.
- Either end of an only copy's move may now go on alone. The simulation's move seeds pass, but the Promela models do not have that rule.
- A replica that diverges after it has reported `preparing` done can still stall the cutting.
- An engine's inner folder that is replaced by an older one, under a newer checkpoint, is not noticed.
- Data that is kept after a crash can be ahead of its idempotency keys, and a live backup of the three other engines can be too.
- `accept-loss` on an only copy that lost its data and backups still discards a trimmed but sound log.
- A purge still stops before the engine if the log fails, so damaged rows beside a damaged log block it until a restore.
- A read that meets damage raises no alert until the next backup, move or split.
- A kept copy raises no alert of its own kind. Its node is not ready, and says why.
- `Salvage.fetch` has no deadline, so a source that freezes holds the repair.
- No test covers the wipe's setting aside, the discarding of a seed that cannot be opened, `Inheritance.hasRowOf`, or `store rebalance --wait` after an abandoned move.

## After the fixes: recovery and the archive

- Promise V21 ("one readable archive is enough") is now "most archives", as disaster-4 needs.
- open-19's stopped shard after restarts during a move was not tried, and has no test.
- leads-7 is noticed only by the node that the shard left. It is missed if that node has lost its spool, or if the shard moves again before the node returns.
- `SurvivingBackups` compares clocks of different machines. It was not run with three copies or with replicas.
- A base's `delete_newer_rows` order survives a recovery. It was not tried with a later reopening that the recovery lacks.
- At level 4, a recovery that forgets the old directory's retirement can leave two directories.
- `FieldFatesTest` fails when anyone adds a field to Summary, SavedControls, SavedHolds, Registration, Hosting or Directives. Add the name to one of its lists. It checks that a fate is declared, and not that it is true.
- Not run on these changes: the simulation, the whole tests of store/node, fence/participant, server/hub and server/authority, `AuthorityBackupTest`, `AuthorityRecoveryTest`, and the upgrade check.
- Seen on a cluster, with no test in the project: `store add` for a store that was found by its file, and the second recovery after leads-7's `diverged`.

## After the fixes: the authority's members

These are by reasoning, and none was reproduced.

- Three machines that are all installed afresh from their first bundles still look like a new cluster to a store with lost disks and its first bundle. Founding by an explicit step was not built.
- With one of three dead, a group that has seated the newcomer waits while that is down. So `authority remove` of a seated joiner needs it running.
- A clean stop in the instant in which an addition commits loses its parting, and counts as a crash.
- `startup.pml` has a fixed membership. Its searches of `BLOCKERS` with two or three restarts ran out of memory at 34 million states, with no error. `Ballots` is in no model, and the simulation uses neither blockers nor partings.
- By Ratis's source, `RatisServer.followFrom` should be refused in a saved term with no vote, which would keep the first timer of 20 days. Three members in that state did elect a leader, and the reason is unknown.

## After the fixes: services and buckets

These are untried.

- A fenced store's library read still hides undated rows while the operator is asked. Rule 8 would fail it, but services.md promises hiding, and the script of libs-1 needs it.
- `store add` with a taken name, the same level and another URL succeeds as a change of address, with no question.
- A vendor that has `--needs` before any store is the directory loses the addresses of those erased meanwhile.
- `delete-newer-rows` may not consult holds. In a bucket, a hub that is paused during that sweep could wake after a reopening.
- A counted store's patrol removes rows but ends no lapse while one subject's count always fails.
- A prefix that is too short is not noticed if it has over 16 folders. A right prefix that erasures have emptied, in a shared bucket, is faulty after a hub's restart.
- An export of tens of thousands of objects from a versioned SeaweedFS bucket may now time out, since each page lists the whole folder.
- The patrol cannot see restored objects that no listing shows. `recheck` does.
- `Testimony` has five new fields of level 5, and the audit log has the new event `reopened_rows_proposed`. A recovery's table of fields must cover the former.
- The new S3 calls are untested on AWS, like the rest.

## After the fixes: PostgreSQL, for operators

- A subscriber whose stamps have other names than its publisher's is open for about a second after its first copy. One whose file has other links altogether is not noticed.
- An agent that reaches a deposed primary, and cannot reach the promoted one, confirms on the deposed one until the other answers.
- A data-only restore of a table from before a move goes through the judge, which may take a stated stamp whose parent has gone.
- Any role can set `cenotaph.changing`, which makes the event triggers pass over its statements.
- A team's restrictive policy binds from its creation, before any `ENABLE`. A trigger's copy of a blanked column is found only in a direct assignment.
- The cost of the sweep's gate and of the lease's second sequence was not measured.
- marks-2 remains for a misfit in a table that has shared rows or mentions, and for an undeclared table (`FAULT=table`). Neither has an expected-to-fail test.
- All 38 PostgreSQL mutants apply. Only the new one was seen to be caught, since a run of them all timed out.

## After the fixes: PostgreSQL, for apps

- An old snapshot from before a parent's links changed sees its children's earlier stamps, which are not null. It may show them after an erasure. Not tried.
- A sweep's trigger can still write an erased value into a column that no rule lists, in a row that stays.
- A late write under a parent that the app itself deleted before the erasure gets `23503` with no event, or `CE005` for `(unknown)`. So does one under a key that 0.4.0 swept.
- `cenotaph.swept_key` grows for good, and lets a superuser tell whose an anonymized row was.
- `fill_hidden` and `blank` run with the server's deferred unique checks off. Not tried.
- The guard of pgapp-27 reads SQL text. It misses a null, SQL's `EXECUTE`, and roles with `BYPASSRLS`.
- A shared row that lost an owner before its table's first `anonymize` has no mark, so a later widening misses it. Not tried.
- Between the upgrade's two steps, the old `CHECK` may refuse a move with `23514`. Read, not tried.
- The cost of the new triggers and of counting by partition was not measured.
- What is left of marks-5: a row that a trigger inserts for a live subject because a shared row was cleared is still dropped, with no alert. That is the price of pgapp-2, and the manual says so.
- open-8's copy has two fixes: `Blanking`'s trial, and `BlankCheck`'s refusal by the trigger's text. The refusal also finds rows that 0.4.0 blanked. One of them should replace the other.

## After the fixes: a tester of requests and libraries

These come from reading the code.

- `ResourcePool.isStarved` lets a large call in after 1 s if its own connection holds no large call. So many connections of one token may pass the new share of 7/16, up to 11/16.
- A long file that stops after its first part and is run again gets a new batch key. Its tail may then fit the limit and be erased with no approval, while the first batch stays growing.
- The pin of `--include-reopened` is a hash of the list. A repeat with `--by email`, or with one line corrected, may have another list, and so erase someone who has returned.
- Python's `Transport.once` has its own deadline, so paused authority nodes can take a store call past `timeout_s`.
- These were only read: the console's changes, the Java and TypeScript libraries, workers' pages and `ports.json`. Not tried: a recovery with several requests for one subject.

## After the fixes: a tester of PostgreSQL

- `cenotaph.leased()` reads the time before it reads `cenotaph.clock`, so a backend that is paused between the two finds no lease. With pauses of 0.4 s,
  `DIRECT=1 paused-backend-finds-the-database-closed` saw that 16 times on 15 (087aae7a). On 18 (15565aa1) it saw 67, and its watcher saw one lapse.
  It saw none on 0.4.0 or without pauses. No app's statement failed in 200 pauses, so this is no find. Reading the sequence first should end it.
- One `UPDATE users; ALTER TABLE users` deadlocked under load. The twin was not run under load, so a plain database may do the same.
- Not tried: subscribers, read replicas, restores, reopened subjects or changes of ids by `--after`. The migrations are hand-written SQL, and no framework ran.

## After the fixes: a tester of stores, members and recovery

- `DiskRoom` answers 429 before the table of repeats is consulted, so a repeat of a stored write may be told that it was never judged.
- `WritableCopy.wipe` also asks only its own shard for proof, so it may have guard-2's gap.
- `ArchivePoll` takes the highest mark once. One member's archive from another history may hold the whole authority until a restart or `hold confirm`. A peer of 0.4.0 counts as an archive that was read and is empty.
- Nothing was run on mixed releases, one-way links, or the recovery of hubs (leads-3, 4, 8 and 9).

## After the fixes: a tester of services and buckets

- `Recount` may repeat its pass without end while one subject's count fails. One attempt saw no patrol in its window.
- `Identifiers.isCurrent` may call a live address lost if the subject was reopened before the directory joined.
- Lists now need `GetBucketVersioning`, which keys made for 0.4.0 may lack.
- There was no load with faults, no vendor, no Redis export and no TypeScript.

## After the fixes: checks still to make

- No seeded test yet runs operators' procedures in sequence. PostgreSQL's checks by marked values and by a plain twin have run by hand, and are not in CI.
- The fixes' cost in speed has not been measured. The brief's three failures, `machine-loss.json`, `reshape.json` and `soak.json` have not run on them with three copies.
- `store-down.json` once had 83,356 failed writes, with three copies at 100,000 writes a second on a saturated machine. It was not traced.
- These were each seen once: workers stopped after a takeover, `RebuiltCopiesTest` hung, a write waited 16 s with no fault, 46 writes ended `Unknown` in a bulk erasure, five gets missed a row in a split, four splits at peak never reported, and the small bench failed three writes.
- An external store that is rolled back across no erasure should give a false `nothing_found` ([agents-8](bugs/)). One try on Redis did not show it.
- Backups and archives hold the seal key, and a removed member keeps the signing key. A stolen node token or certificate cannot be withdrawn without a full stop.
- `SlowDisksTest`'s seeds and mutant, and `RandomSourcesTest`, were [loosened in 0.4.0](bugs/changed-tests-of-0.4.0.md) and are not restored. PostgreSQL's random tests no longer change ids.
- The manual's contradictions have not been settled, except where a fix touched them.
- `archive set` accepts a missing folder. A recovery of a split and a move may list a wrong written-off disk. A taker that names shards misses a split's children.
- A dry run says "found nowhere, so check for a typo" even when a store gave no answer.
- By the code, a counted bucket's export still has a reopened subject's restored files.
- `BucketsTest`'s race once failed at a load of 200, when SeaweedFS gave no answer to a `PutObject` within 8 s.
- No patrol finds what 0.4.0 left behind through pgapp-2, 9, 10, 19 or 36, since it has no trace of its subject.

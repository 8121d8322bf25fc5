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

# What release 0.3.0 fixed, one line for each

The files beside this one have the causes.

- A recovery of the authority kept one source and dropped the others' holds, requesters and audit events. It could apply an erasure that Raft had discarded, undo one, erase a held or reopened subject, or remove a hold's expiry.
- Under an authority on old disks, copies could cut off confirmed writes, a rebuilt copy or one without its log could lose a reopened subject's rows, an empty replica could serve an erased subject, and a node could exit as superseded. Once the authority knows, no store serves and look-ups get 503.
- A queue took acks from a revoked token while it was cut off, and after its retirement. An ack now passes the gate, as a take does.
- A backup of a copy whose primary was silent succeeded without confirmed writes. It is still taken, but the call now fails and names it.
- A start on a fast clock deleted set-aside backups. A failed sync in a scrub halted the node.
- `accept-loss` kept a node's own damaged data over a sound replica's. A purge without room could end the node.
- A replica gave up its sound rows for a damaged backup. A scrub or backup without room did not say why it failed. Later messages pushed the console's warning of an unknown outcome off the page.
- A replica that crashed under writes offered a repair only its last checkpoint. One that was restored and left out of a repair gave up its extra rows.
- A recovery from one disk of three applied a lift, cancellation, held request or retirement that may never have been committed. A restore lost a pause or limit that only the stores knew of. After a redone restore, `verify` could reject a whole export, and a repeated request could be answered by an older erasure.
- A recovery did not read the fences in Redis or PostgreSQL if both agents were standing by, or if the server was down and an agent was lost, had lost its folders, or ran on an older copy of them.
- `--overrule` could lift an erasure that was made after the overruled copy's reopening, and a plain recovery one that was made on put-back disks.
- PostgreSQL: erasures missed rows that a foreign key to another table had cleared, or one that was dropped since. A join by id that was attached after an erasure let stale writes in.
- PostgreSQL: late writes were stored if the app had deleted the account just before its erasure. Partitioning a table, or renaming an enum's value, forgot erased keys.
- PostgreSQL: replacing a table's link by a new column showed erased subjects' kept rows. `attach` now refuses until they have the new link.
- `X-HTTP-Method-Override` could turn a PUT into a DELETE, and `Content-Range` was ignored. Both now get 400.
- Redis: a fast server clock that was corrected could revive an ended lease.
- A recovery now lists the erasures that it cannot judge, and waits for `--spare` or `--erase-doubtful`. It keeps every source's pauses, limits and retirements, and PostgreSQL opens after one that reordered the log.
- An erasure id that a recovery gave out again could count as swept or scrubbed in old data and backups.
- After a failed sync and a restart, a power loss could leave a hole in the Raft log, the fence log or the audit spool.
- A recovery ignored the fences inside Redis and PostgreSQL, failed while either was down, stopped a shard that was being raised, forgot write-offs, and let a wiped store serve empty.
- `init` refused a new schedule. On a host, `up --wait` waited for stores that had found old disks. Dead letters of 0.1.0 came back after a restore.
- Stray quotes in a file of ids swallowed the rows between them. `erase` exited with 2 after erasing if its token ended in a line break. `verify --extends` rejected an indented checkpoint. `-o` replaced links and pipes.
- A token could not be listed or revoked once a node had its name. `init` undid a lease or token that was edited into a bundle.
- `init --new-keys` failed on a damaged `keys.json`, and dropped the seal key if that file was missing. `init` crashed on a badly edited one.
- After a recovery, certificates omitted a disk that had joined and left since the backup. Its store's nodes now remember it.
- A restore of the authority could refuse every operator's token, shut out nodes that were added since the backup, or leave every store `diverged`.
- A call that waited at a paused authority node could take effect after its answer: it erased after a cancellation or a reopening, lifted a tombstone, or brought back a hold or a pause. Changes now take an `Idempotency-Key`.
- A store's token could stop all erasures with a made-up mark, revoke any token after a recovery, or ship refusals for a node that does not exist.
- A relay in hostile hands could hide a fence from its neighbours, or make one up.
- With one of three authority nodes dead, a clean restart of another was an outage until a recovery.
- A Redis whose clock stood still or was set back could serve an erased subject.
- A replaced key could sign backdated certificates, exports and checkpoints, and a slow clock at the rotation voided true ones.
- A hold that few stores had witnessed could be lost unnoticed. Repeated erasures of a held subject delayed the lift of its hold.
- A jump in the time of day could cut short the wait for a retired store's lease.
- An endpoint that rejected many webhook messages got the others only one every few seconds.
- One app with many streams could take all of a node's room for writes.
- The authority's backups held its signing key, and `verify` trusted a replaced key for certificates of any date.
- Without TLS, any local account could use the Raft ports. A slow clock could move a certificate's `acknowledged_at`.
- A revoked token could finish a slow call, or go on working at a node behind a relay. A node that had missed a token's creation called it invalid.
- One fast clock could end a legal hold. A wrong clock could drop or stall webhooks, or hide erasures from the lists by age.
- A short outage of a webhook endpoint could stop its messages for good, and it missed the completion of erasures that were open when it was added. It now also hears when erasures turn partial again, and complete again.
- Two retirements at once could retire the last store, or a primary that was gaining a replica.
- A held request's `requested_at` became the time of the lift, and its id gave no certificate. `last_recheck` could predate the confirmation.
- A file with a wrapped heading, a total row, a stray delimiter or an id above its header could erase the wrong customers, or skip one. A very long line could stop an authority node.
- In PostgreSQL, an erased subject's rows could pass to the next holder of their key, be freed by an update, or outlast a complete erasure. A sweep, or a change of rules, could delete or change live and kept rows.
- A restored PostgreSQL database swept by its backup's rules, forgot erased keys, restarted retention periods, or stayed certified with no fence. `pg_upgrade` closed it for good.
- In PostgreSQL, a transaction that carried an old generation could delete new rows. Some refusals were not audited, an export could skip rows, and `pg_read_all_data` could read erased keys.
- PostgreSQL's `attach` and `detach` deadlocked with apps. Renaming a subject or join column hid reopened subjects' rows. A crash left the rows that joined an unlogged table with no owner, so such a join is now a fault.
- A PostgreSQL subscriber showed erased rows during and after its first copy, dropped rows of live co-owners in it, and could take a reopened subject's old row for a new one. Copied rows that are in doubt are now hidden, and a fault.
- A lagging PostgreSQL subscriber swept rows for which updates were waiting. An erasure now stays partial until each subscription has caught up.
- A shared PostgreSQL row showed its erased owner until the sweep, to an older snapshot, and for as long as the store was paused.
- In PostgreSQL, an update or delete of a closed database was not audited. A superuser's view, a dropped policy or a `MERGE` with several updates could let a stale write in.
- A promoted PostgreSQL standby stayed closed for minutes if the old primary was frozen.
- PostgreSQL rows whose subject has a space or a letter outside ASCII could not be erased. Name it as `invalid:` and its URL encoding.
- A shared PostgreSQL row showed its erased owner while it was locked or during a fault. Reads of it now fail with `40001` until it is cleared. A write to a closed database was not audited if the server had no connection to spare.
- One open PostgreSQL transaction delayed every erasure, and a sweep could deadlock with a `TRUNCATE`. A join column could not change to an unlike type: use `attach --after`.
- An export that failed part-way looked whole to a caller that sent `Connection: close` or HTTP/1.0. `HEAD` answered 200 for anything.
- One leased store that was retired, hung or dead could stop every erasure and look-up. Writes could hang when a connector reopened its store.
- After its agent lacked `HSET` for a moment, Redis audited no more refusals.
- Redis could serve erased rows, and lose refusals' events, after a failback or a reload. Its exports could fail on a large database or after a preview, or miss or repeat keys. A purge could be certified for files that it had not rewritten.
- The console showed a dead store as healthy, a late erasure as on time and a lost answer as a failure. It confirmed terms and counts that did not apply, left requests out of lists, and undid a pause on a double click. For it, erasures have `late`, and their list takes `state=any`.
- With 100,000 failing erasures a node took no other.
- A job could go to closed HTTP connections, or meet restarts, until it was a dead letter. A replaced primary denied real jobs. Deletes could stall a queue.
- A search dropped matches beyond 4 MiB. Searches for a frequent word, many counts, or unread rejections could run a store node out of memory. Short lists waited behind exports.
- A restore, repair or rebuild could delete the only sound copy of some rows, or pass over a replica that held more. A backup of a follower lacked confirmed writes.
- Two old disks, or one flipped bit in a small file, could make a shard drop confirmed writes. So could a failed sync followed by a restart and a reboot.
- A hung or full disk, a lossy link, or damage in an old part of the log could stall a shard, a rebuild or a purge. A log of large blobs was never trimmed.
- A copy that was empty or written off answered counts, and a disk that was replaced or removed could serve again unwiped, or go unnamed. A restarted replica could serve rows with some missing.
- The Java client could reorder values over 1 MiB, and take a follower's count for the store's. A write to an only copy that stays out is now `Unreachable`.
- A job's retried writes could swap order, and workers with blocking handlers could deadlock.
- A write was stored twice if it was repeated after 250,000 other keys, arrived long after its own resend, or was resent to a 0.1.0 node. The 0.1.0 client called writes invalid during a takeover.
- A replaced primary audited as refused the writes that its successor had answered. Two tokens together could fill a gate.
- A token whose creation was not answered was lost. The same call, with its `Idempotency-Key`, now gives it again.
- A log that was put back by under a second served on. It now stays out, or raises a `writes_lost` alert if its spool went back too and a writer or third copy can tell.
- A refused write whose answer was lost got a second audit event when the client sent it again, or was accepted after `Unverified`.
- Idempotency keys could fill a small heap. They now take a third of it at most, whatever the ids' length and the number of shards.
- A get on an append log could return a replaced value. A write that reused an idempotency key got 200 and was not stored. A count on the wrong node said zero.
- In the Java client, a callback that threw an error cost other writes their outcomes, and a broken connection or a second takeover ended a transfer.
- Certificates call a count exact, or say `nothing_found`, only for data that was never restored or lost meanwhile. They name a backup from the moment it is answered.
- `scrub` scans every backup that it has not scrubbed before, works while the authority is down, and gives `scrubbed_through`.
- A flood of erasures could become a retry storm on a slow authority. One event that the authority rejected blocked a node's audit spool.
- Failing erasures delayed new and huge ones. A node that had to halt could hang if it had no file left; each now keeps an idle `sh` process to end it.
- A Redis export could repeat a row after a takeover. The Java client's `search` stopped at 1,000 matches of a shard. Both now fail rather than answer wrongly.
- In PostgreSQL, a row lost its owner when a foreign key set its join column to null, or its parent's partition was dropped. A restore from before an upgrade left erasures complete.
- A primary whose rows are damaged lets the third copy rebuild another.
- A Redis purge asks for `snapshot` if the server's counters were reset and no save is known.
- The authority replays at most about half a second of work at a start, which shortens a restart of all its nodes.
- Webhook messages are all retried however many are failing.
- A store's wrong clock hides no backup from a certificate, and no completion from a webhook.
- A search index that has lost its commit file no longer opens empty.
- An export leaves out a large row that is deleted or expires meanwhile, and no longer fails.
- `certificate --json` and `public-key --json` print one line of JSON.
- `attach` refuses to join a column under a name that another joined column has had.

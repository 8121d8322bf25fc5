# Leads that were ruled out

These [leads](leads.md) were looked into and dropped. Unless an entry names a test or a run, that was by reading alone.

## Witnesses, recovery and the archive

- `ArchivePoll` takes the highest mark once. An archive of another history should stop the authority, and its own node raises the alarm whatever the mark's number. A peer of 0.4.0 counts as empty both at a start and for an acknowledgement, so the two majorities still meet in a node that answers truly.
- A wrong written-off disk after a split and a move. The node that is named held the parent in the recovered state, and so did hold the child's subjects' rows, in either order. Only the shard's number can be one that it never had.

## The authority's members

- The first timer of 20 days, after an unused vote. Such members elect a leader without any fix. After a vote for a removed node they did not, which is quorum-8.
- The audit group's Raft port. By reading, `/readyz` and health use `Replication.led`, which has covered both groups since deploy-3.
- A leader that is stopped while a newcomer catches up leaves an ordinary election, which loses nothing.
- `StoreRoutes.follow` and `update`. By reading, a count that is no multiple needs a wrong file or partly grown routes. Those need a map that names a copy's node without its address. I did not check that the authority never sends one.
- `erase_many` gives `reopened` for a wrong generation. reference.md defines that result as "left alone", and it carries the true generation. A new value would make existing programs take the subject for erased.
- A taker that names shards. `Workers` asks its predicate about each child, and splitting.md says that a named shard gives only its own jobs. No job is lost, and an HTTP take with `modulus` gets 421.

## Repairs and full disks

- `accept-loss` does ask a shedding copy (`OtherCopies.askFormer`). One that is down keeps its rows on its return, by `Succession`.
- `DiskRoom`'s 429 before the table of repeats: it speaks for one sending, as the gate's own 429 does. `Sendings` keeps such a write in doubt, and the other libraries retry and then raise `Unavailable`.
- `Salvage.fetch` needs no deadline for a frozen process, since the channel's keep-alive ends the call. A source with a hung disk would still hold it.
- Two copies with damaged logs can still send the operator to each other, but `--from` is the way on, and the refusal now says so with each one's readable offset.
- mend-4 for another shard or store: `FolderOwner.checkBackup` refuses both. mend-5's "far behind": a set-aside backup is no longer offered. mend-7's job ids: backups now carry their lineage.
- A three-copy drain does not take damaged rows while a copy is unheard (`SeedCheck`).
- A store node now saves a member list again after a failure (`InsistentSave`).
- A replica deletes a partial value before it connects again (`Follower.connect`).

## PostgreSQL: failovers and restores

- The order of reads in `cenotaph.leased()`: it already reads both sequences before the time.
- The upgrade's check of new `owned` columns: step 7 makes it again after step 6 has stopped the older agent.
- A new mention's null stamp on a subscriber: `attach` refuses to change the links of a published table.
- An agent that has never reached the promoted server cannot tell it from a dead standby. The journal of wal-4 has the argument.

## PostgreSQL: rules and sweeps

- Replacing open-8's two fixes by one. By reading, each finds copies that the other cannot, so either removal leaves erased values. Its journal file has the cases.
- `CREATE TEMP TABLE (LIKE ...)`: the generation has no default on purpose (known-11). The manual now says to drop the added columns.

## Services, buckets and Redis

- An export that looks whole: `Export.requireUnchanged` fails it after an erasure, and `StoreReads.shows` fails on restored rows that were called new.
- Buckets' share of leads-3 and leads-8: `SurvivingHosting` does not look at a store's kind. `reopened-rows old` checks the freeze.
- `Recount` repeats its pass while one count fails. That is meant, is paced, and calls nothing clean.
- `Identifiers.isCurrent` keeps the erasure partial and names `attest`. Such an address really is of unknown age.
- `SWAPDB`: the agent's new claim has another lineage, so erasures wait out the earlier lease.

## Requests

- A dry run that says "found nowhere" names, on the same line, each store that gave no answer.

## Requests and files

- `purge` and `recheck` write one event for a key, and a repeated `retry` gets its first status. `RepeatedCallsTest` has each case.
- `cancel` and `approve` look at the request before the saved outcome. A request that was cancelled never starts, and one that has started stays so, so a repeat gets the same status.
- A file's later part may wait though its first was erased, and a file that is run again may fit the limit. In both cases the token erases no more in an hour than the policy allows.
- A node that is paused before it proposes a request. The erasure still starts no sooner than a grace period after it was asked for, and a hold that is placed meanwhile overtakes it.
- `requested_at` comes from one clock, and faults.md says that dates can be wrong. A certificate names the request that made its erasure, and the audit trail has the others.

## Later leads in stores and PostgreSQL

- A search store that still purges after a repair. `purge` returns after 10 s by design. On real nodes `purge --wait` ended within 3 s for all five engines, and no file outside the backups had the erased values.
- The deadlock in `claim.sql` for further orders of one customer (`AddressesTest.anotherRowOfItsOwnersWaitsForNoForeignKeyThoughRowsJoinIt`). A new owner is a move, which the manual says can deadlock.

## Later leads in the authority and Redis

- An erasure that got 503 is listed like any other. A list says only that it is in force and who has swept, and a repeated `erase` keeps failing. Its certificate did say too much, which is senate-4.
- Redis's `loaded` is never cleared. `CustodyLedger.noteLoss` keeps only the first loss.

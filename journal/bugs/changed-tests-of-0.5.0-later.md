# A later independent reading of changed tests and of arguments that a bug cannot be fixed

A model that wrote none of these changes read them at edec9ab5, with two later changes to `NodeMovesTest` and `FailoverTest`. It ran no test, model, mutant or script. This follows [the first reading](changed-tests-of-0.5.0.md), which ended at 08685c6a.

After this reading, `OnlyStoreDownTest` began to check the new answer on real processes, with a built-in store. `RandomHistoryTest` now accepts a closed database only if its model has a subject who gained a row, and was erased since the dump.
A first form required the gain to follow the dump too, and seed 2 failed it. A move that the agent has yet to date counts as lost, though the dump has it.
The mutant `postgres-key-action-frees-row` got a new test. Nobody else has read those three changes.

## Changed tests

Files that are not named only gained cases or assertions, or followed a changed signature.

| Test | Verdict |
|---|---|
| `RedisFaultsTest`, `PostgresFaultsTest`, `PostgresTest` | Their assertions, faults, timing and seeds are the same, but **the archive makes their setup easier.** They used to show that a cluster with one store and no archive acknowledges an erasure while its agent is dead. The fix of open-2 ends that on purpose. Only `WitnessesTest` checks the new answer, and not on real processes. |
| `PostgresFailoverTest`, `PostgresUpgradeCheck` | These new tests gained an archive for the same reason, and lost no assertion. No test upgrades a PostgreSQL store that has no archive. |
| `RandomHistoryTest`, PostgreSQL's random model | Its seeds and its comparison of rows are the same, but **it is weaker after a restore.** It accepts lost moves whenever the product asks. The model does not predict that fault, so a database that closes for no reason now passes. Only the fixed cases of `LostMovesTest` check when it closes. |
| `FailoverTest`, `LostMovesTest`, `ViewsTest`, `PendingRowsTest` | They are stricter. The expected failures of keys-6, keys-9, pgops-5, open-5 and keys-10 became assertions. Those of pgops-5 and open-5 require a refusal where they required a filtered read, and then check the way back. |
| `LeaseClockTest` | It is as strict, and now steps a real clock. The old case left nothing to detect. The new one is skipped without `libfaketime`, which CI installs. A stall of 2 s before its read would let it pass without the fix. |
| `CopiedValuesTest` | It is stricter about erased values. One case was reversed on purpose, so a value that live rows also have now stops the sweep. |
| `SweepTest`, `SweepTriggersTest` | They check the search path as strictly, but **their setup is easier.** A trigger that only adds one to a counter in an impersonal table now needs `accept`. That is a cost to ordinary use. |
| `AttachLocksTest` | It is restored. The readers of 0.9 s are back, as an expected failure. |
| `RestoreTest`, `AttachedBank` | They are as strict. The first no longer takes the lease timer for the session that it awaits. The second keeps the history as the authority would. |
| Redis's `ClockTest` | It is as strict. Two cases had lost their assertion that the lease serves the value. It came back during this reading. |
| Redis's `FenceTest` and `CacheFixture` | They are as strict. The case of an earlier release now reopens before the upgrade, and requires the same counts. |
| Python's `test_a_write_that_reached_no_hub_is_audited_later` | It is stricter, since it also covers a restart. Its first new form dropped the case with no restart, and let another write supply the event. Both were mended during this reading. |
| `test_stray_rows.py`, and the TypeScript rig | They are stricter. Both old expected failures are assertions on three databases. That of outer-15 requires a refusal where it required a filtered read. The rig exempts only its own backup tables. |
| `ReopenedSubjectsTest` | **One requirement was reversed,** because the fix of outer-1 was undone. The bug is open again, and its expected failure uses a service and no bucket. |
| `SweeperTest` | It is as strict for the new rule. Guard 3 has its own case, in which the rows still count. Guard 99 is far from the new bound of eight generations, which no case checks. |
| `BucketTest`, `BucketsTest`, `TestS3` | They are stricter. Three expected failures became assertions, and downloads are checked through a hub, which now carries them. The case of rolls-3 gained an awkward name. The longer wait is for SeaweedFS's own start. |
| `WitnessesTest`, `FlushesTest` | They are as strict. The expected failures of open-2 and open-3 gave way to cases that require "in force, but not confirmed". The second has archives that lag, where the old case had one that hung. |
| `LostFactsTest`, `ClosedStoresTest`, `FieldFatesTest` | They are stricter. The changed fate of `delete_newer_rows` has a case of its own. |
| `DiskIdentityTest`, `RecoveryTest` | They are stricter. Silence must give an unknown outcome, and a repair's gap is exact. `CommitMemoryTest` covers the restarted authority. `PutBackDiskTest` accepts either of two messages, so it can pass without the new file if the older record was saved in time. |
| `CongestionTest`, `OverloadedGateTest`, `SeatingTest`, `SalvageTest` | The checks that the first reading missed are back, three of them as expected failures. |
| `NodeMovesTest` | It is as strict. Its scripted successor now answers as a real node does, and `HeirsTest` has the node that does not. |
| `StoreReportsTest`, `WebhooksTest` | They are stricter. The first still allows `node_down` for any node. |
| `ServiceTest`, `WeakerServicesTest`, `RightsTest` | They are as strict. They follow a changed status and two new calls. |
| `OpenApiTest` | It is as strict for the old routes. The new route for downloads joins those that never succeed there, so only `BucketsTest` checks its success. |
| The mutants `postgres-exports-others-columns` and `postgres-key-action-frees-row` | The first removes the same safeguard. **The second may now survive.** Its test nulls the parent's key too, and `let-go.sql` then keeps the owner even without the mutated condition. It needs a run. |

## The corrections to `procedures`

The check was first committed with these in it, so there is no earlier form to compare.

| Correction | Verdict |
|---|---|
| It raises only a store that began with one shard. | It is sound, since the manual states that limit, and a store that was split is still raised. The refusal itself is not asserted. |
| It runs `accept-loss` on an only copy with a damaged log. | It is sound, since every confirmed row must still be served. It is wider than the mistake. It repairs after damage in any segment, so a copy that stays out needlessly passes. |
| It repeats a drain after "Ask again". | It is sound, since the wait is bounded and the last try must succeed. It repeats every command that prints those words, and not only a drain. |

## Expected failures that were added or changed

| Bug and test | Verdict |
|---|---|
| pg7-2 in `AttachLocksTest`, and keys-10 in `PendingRowsTest` | They are sound. Each also asserts the bug's own message. |
| open-6 in `BeyondTheFenceTest`, peak-1 in `OverloadedGateTest`, and outer-15 and outer-16 in Python | They are sound. Each fails only on the wrong value, and has no race. |
| open-4 in `CommitMemoryTest` | It is sound, since the write is held back until after the look. A fix that waited in `note` would hang it, and one that waited elsewhere would not turn it. |
| lens-9 in `PostgresFailoverTest` | It fails for its reason. It looks only once, so it could go on failing after a fix whose alert takes a moment. |
| known-24 in `SeatingTest` | It cannot pass by chance, but any failure to catch up meets it. It does not check the reason. |
| open-5 in `BeyondTheFenceTest` | It is sound. Its first form was met by any other SQL error, and it now looks for the erased row. |
| known-12 in Redis's `ClockTest` | It is sound, now that the value must be served just before it. |
| outer-1 in `ReopenedSubjectsTest` | It has no race, but nothing in it marks the row as restored. Only hiding a new row too would turn it. |
| open-18 in `SweepCountsTest` | **It no longer shows what is open.** It uses a scripted store, and no bucket or service. |

## Claims that the rest cannot be fixed

A cost in speed, availability or compatibility is not counted as a proof, and refusing ordinary use is not counted as a fix. The fixes named here are untested proposals.

| Bug and claim | Verdict |
|---|---|
| known-11: a superuser can turn off every guard. | It holds. |
| open-5: an older snapshot passes the guard on views. | The file claims no impossibility. The guard reads `pg_roles` by the snapshot, and could use a source that sees the newest catalogue. Binding beforehand the views whose readers lose nothing also remains. |
| open-6: a restore from before the attach, and cursors. | It holds for the restore, and for rows that are already held, sorted or hashed. **It does not hold for a cursor that still scans.** Looking at the newest fences for each row was rejected for its cost. |
| rules-1: nothing tells 0.4.0's leftovers from live rows. | It holds. |
| known-16: a refusal that a restore undoes, or that has no connection. | It holds for the restore, and for Redis's `Unknown`. **It does not hold for the rest.** A logical message remains, with a slot that `max_slot_wal_keep_size` bounds, which would move the bound from one write to very many. The Redis library could hand an event in again, as its file says. |
| pg7-2: `attach` cannot outwait slow readers. | **It does not hold,** since it rests on a cost. An operator could be allowed a longer wait. |
| keys-10 and pgapp-38: the stamp needs an update, or a trigger before the update. | It holds for keys-10 while the stamp is in the row. **It does not hold for pgapp-38.** A judge that runs after the update remains, at least for tables whose stamps no update changes. |
| known-12: a standby, or Redis with its app, has no sound clock. | It holds for a lease. Only a barrier ends it, which an app can choose. |
| outer-13: other Redis clients cannot be fenced. | It holds while the agent is cut off, and for writes. **It does not hold for reads while the agent is up.** The acknowledgement could then wait for the keys' removal, which was rejected for its cost. |
| wires-2: an unstamped key cannot be dated. | That holds, but **the deletion does not follow.** Such a key could be renamed out of the app's pattern until an operator dates it, as other stores' undated rows wait. |
| hubs-3: a subfolder looks like a short prefix. | It holds. |
| outer-1: a restored row looks like a new one. | It holds for a store whose writers carry no generation. |
| outer-15 and outer-16: the libraries see only counts and column names. | The files claim no impossibility. A generation in each row remains, as does a search of other schemas and of JSON, or a required list of every table. |
| buckets-17: no listing shows those folders. | It holds for the S3 interface. SeaweedFS's own interface to its folders was not tried. |
| open-18: no marker vouches for a bucket. | It holds for the restore of single objects. **A marker would notice a whole bucket's,** and a bucket or service could simply never say `nothing_found`. |
| open-26: no hub sees a late upload. | **It does not hold.** Hubs could carry uploads, as they now carry downloads. |
| quorum-1: two first starts look alike. | The two runs do look alike, but **the conclusion rests on compatibility.** The file names the fix, which is one step by an operator at each first start. |
| known-24: a crashed member of three must wait while another is dead. | It holds while two members can commit alone, and the model now supports it. Witnesses for every vote and commit would only trade this outage for a commoner one. |
| brk5-3: a repair needs the authority. | It holds. A repaired copy could not serve any sooner. |
| known-21: a long outage ends in refusals. | It holds for an outage with no bound. It does not show that a restart must take 7 s. |
| open-4: two losses stay silent. | It holds for a lease. **It does not hold for the power cut,** where a wait for the members' sync was left out for its cost. |
| known-8, known-26, known-36, open-21, deploy-7, lens-9 and peak-1 | None shows that no fix exists. All but peak-1 name a fix that was not built, so they stay open. |
| open-19, which is to leave the known issues | **Its file still names two fixes to try.** A copy that dies before it has saved its new log's id still stops its shard, and no test of that is expected to fail. |

## Two old scripts that cannot pass unchanged

| Script | Verdict |
|---|---|
| buckets-8 | `BucketsTest.joiningDeletesNoObjectOfAReopenedSubjectUnasked` is as strict about the bug. It has an undated and a present object, and requires that the export fails with "old or new". It joins at `fenced`, so the script's raise from `counted` is not covered with such objects. `ReopenedSubjectsTest` has the script's first export. Since porter-1 that export works again, so the script may pass unchanged. |
| pgops-5 | The project's tests are as strict. The script calls `cenotaph.rename`, and `ChangedIdsTest` requires that this is refused and changes no owner. `GoingBackTest` and `LostMovesTest` require a closed database after the two remaining ways to change an id. They restore a dump with no cluster, where the script used a base backup and real nodes. |

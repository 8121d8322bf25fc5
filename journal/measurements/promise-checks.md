# Each promise and its check

The promises are those of the README and this manual. Each is checked in one or more of three ways.

| Check | What it is |
|---|---|
| `snake_case` | A violation that the [bench](../../docs/testing.md#the-bench) looks for in its record of what clients sent and got back. "None" means that no run [on separate machines](fault-tests.md#on-separate-machines) had one. |
| In words | Calls made over HTTP or with the command line on those machines: 230 checks in run 10, 177 of them under load, and a second client in every run. "Held" means that every answer was as the manual says. |
| `CamelCase` | A test that `mvn verify` runs on one machine. "Test only" means that nothing else here checks the promise. |

The first two kinds ran on [four commits](fault-tests.md#on-separate-machines). The final one, `dce7dcd`, had full disks, power losses,
killed relays, restarts and a wiped authority node. The one before, which differs in one line, had a flood of erasures, empty and old disks, restores,
leases, partitions, a pause and stepped clocks. Run 10's checks and the [other faults](fault-tests.md#not-tested-here) were repeated on neither.

The [simulation](../../docs/testing.md#the-simulation) also checks the five promises, with faults that the bench cannot make.

## The five promises

| [Promise](../../docs/promises.md) | Check | Result |
|---|---|---|
| After an acknowledgement, no store accepts an older generation | `stale_write_accepted` | None |
| Reads, jobs and exports return nothing | `erased_data_served` | None |
| So does a search | Search just after an acknowledgement, and on a paused store that still holds the row | Held |
| That rests on no clock | The same violations, with servers' and clients' clocks stepped by a second to a year; `FrozenClockTest` | None |
| A node that cannot verify waits 10 s, then refuses | Write, read, export and `/readyz` on a store that is cut off; the same violations | Held; none |
| Asking twice gives one erasure | `erasure_duplicated` | None |
| Complete only when every store has counted zero | `rows_after_complete`; `LyingSweeperTest` | None |
| Until then it is partial, and names the pending stores | Look at an erasure while a store is cut off, paused or dead; a count on each store that is not named | Held; none |
| It is retried without limit | `unfinished_erasures` | 0, but in run 4 only once two frozen nodes were killed |
| The count stays zero through crashes, restores and replays | `rows_after_complete`, `erased_data_served`, `erasure_lapsed` | None |
| A replaced process admits and confirms nothing | `GateTest`; the simulation | Test only |
| Records refused on replay are audited | `replay_audit_events` is above zero in every run; `ReplicaTest` | Not counted against the log |
| A reopened subject keeps its new rows, and gets no old ones | `acknowledged_write_lost`, `stale_write_accepted` | None |
| Every refusal has one audit event, also one made while cut off | `refusal_not_audited`, `audit_without_refusal` | None |
| A node that cannot record a refusal, or has too much waiting, answers 429 | `GateTest` | Test only |
| No event or log holds a payload or row key | Search the events, the export and the nodes' logs for both | Held |
| No saved intent, no erasure | `intent_missing` | None |
| A refused write leaves nothing | `refused_write_visible` | None |
| Other subjects' writes keep succeeding | `live_write_refused`; `bystander_failures` | None; 0 |
| A refused write does not fail or delay its batch | `bystander_max_stall_ms`, with 85% of writes refused; `GateTest` | 0.5 and 0.6 s; 16.5 s in run 7 |
| A dead store with no lease delays no acknowledgement | `ack_p99_ms` in a rolling restart | 0.21 s |
| Losing a minority of the authority does not stall writes | The rate of the stores on other machines | The rate held in [each fault](fault-tests.md#what-each-fault-cost), but a write waited 16.5 s in run 7. A node that is still replaying a [flood](fault-tests.md#a-flood-of-erasures) counts as lost. |
| No fault costs confirmed data | `acknowledged_write_lost`, `row_changed`, after power losses; a 20 MB blob compared | None; held |
| A store with an old or empty disk catches up before it answers | `stale_read` | None |
| So does an authority node | All of the above, with a machine replaced, nodes wiped and one on an old disk; `OldDiskTest` | None |

## The other pages' promises

| Page | Promise | Check | Result |
|---|---|---|---|
| [Stores](../../docs/stores.md) | A replica ends with all that its primary has, and an empty one reseeds | `acknowledged_write_lost`, on every copy | None |
| | A restore rolls forward, and sweeps again | The five promises' violations | None |
| | A node stops when its disk is full, and loses nothing | The same; which processes had exited; `HaltTest` | None; failed in run 4, and held after the fix |
| | A primary that has lost its log stays out until the loss is accepted | Delete a log, then read, write, erase and `accept-loss` | Held |
| | A backup holds every acknowledged write; a replica does not follow a primary that was rolled back | `RecoveryTest`, `ReplicaTest` | Test only |
| [Tombstones](tombstones.md) | The index misses none, and refuses nobody else | `stale_write_accepted`, `live_write_refused`, with 806,900 of them; `FenceLogTest` | None |
| | A lost or torn seal costs only time | The same, with power losses during floods, which seal segments; `HashCacheTest` | None |
| | Only a store with no row skips its sweeps | `rows_after_complete`, `erased_data_served`, with five nodes emptied, and one killed as it starts; `NewNodeTest` | None |
| [Engines](../../docs/stores.md#engines) | A job is done or still queued, and keeps its generation | `acknowledged_write_lost`, `stale_write_accepted` | None |
| | Ids that look alike are kept apart | Erase `a/b%` beside `a/b` and `../x` | Held |
| | Dead letters, query syntax and paging | `JobsTest`, each engine's test | Test only |
| [Client](../../docs/apps.md), [frames](../../docs/reference.md#frames) | Each write has one outcome, and is never sent twice | `row_changed`; a run fails if a write has no outcome | None |
| | Malformed frames and the limits | `FramesTest` | Test only |
| | A wrong clock costs a client only the sharing of batches | Every violation, and `bystander_failures`, with 64 clients' clock stepped | None; 0 |
| | One thread's writes apply in order; a delayed call cannot erase a reopened subject | `WritesTest`, `AuthorityClientTest` | Test only |
| [Relays](sizing.md#relays) | A relay's death costs no write and no promise | Kill one, and pause it; `bystander_failures` | 0 |
| [Leases](../../docs/leases.md) | A lease keeps the promises through a cut, a pause and a stepped clock | The five promises' violations | None |
| [Replication](../../docs/old-disks.md) | Five nodes serve with two gone, and once all are back after all restart | Partitions and power losses | Held |
| | The rules for three nodes | Every violation, in run 5; `StartupGateTest`, `AuthorityFaultsTest` | None |
| | A transfer of a snapshot that is cut short costs only time | Every violation, with the sender killed, and with the receiver's power cut | None |
| | A slow transfer does not start again | `SlowTransferTest` | Test only |
| | A torn last entry is fetched again | `CrashedLogTest` | Test only |
| [Recovery](../../docs/recovery.md) | It keeps every tombstone | The five promises' violations, with three of five disks wiped under load, and `recover` | None |
| | Nobody is erased until the holds are confirmed | Erase before and after `hold confirm` | Held |
| | A restore keeps later tombstones and revocations, and makes a new key | Wipe all five disks, and `restore` from an older backup | Held |
| | Logs that disagree | `OldAuthorityDisksTest` | Test only |
| [Holds](../../docs/brakes.md#legal-holds) | A held subject keeps its rows and writes, and lifting starts the erasure | Each step, with a power loss of all machines between | Held |
| | A hold and an erasure have one winner | 20 races, on two authority nodes | Held |
| | Expiry and cancellation | Let one hold expire, and cancel a held request; `HoldsTest` | Held |
| [Controls](../../docs/runbook.md#slowing-a-stores-sweeps) | A paused store hides rows, stays pending, and stays paused | Erase while it is paused, with that power loss between | Held |
| | Adding, limiting and retiring a store; alerts | `StoreControlsTest` | Test only |
| [Access](../../docs/securing.md#tokens) | Roles, and a writer limited to some stores | Calls with no token and the wrong ones | Held |
| | A revoked token is refused by every node, for good | Ask all nodes, before and after that power loss | Held |
| [Deployment](../../docs/deploying.md) | All traffic is TLS, and Raft demands a certificate | Plain HTTP, and TLS with no CA or no certificate | Held |
| | A node confirms only as itself | `DeploymentTest` | Test only |
| | A rolling restart fails no bystander's write | `bystander_failures` | 0 |
| [Certificates](../../docs/proof.md#certificates) | One verifies, and agrees with what happened | `certificate_wrong`, for 100 erasures a run | None |
| | None while partial; an edit is caught; old ones outlast a rotation | `verify`, and the page's OpenSSL commands | Held |
| [Audit](../../docs/proof.md#the-audit-trail) | The export verifies and lacks nothing | `audit_export_broken` | None |
| | It extends an earlier checkpoint, and a missing line is caught | `verify --extends`, with that power loss between | Held |
| | An operator's action is recorded before it is carried out | `AuditTrailTest`, `OperationsTest` | Test only |
| [Purge](../../docs/proof.md#purging) | No data or log file holds an erased row afterwards | `grep` every machine for a value, before and after | Held |
| | Purges amid faults lose no live row | `acknowledged_write_lost`, with a purge asked for every 25 s | None |
| | A store is shown as purged only after it has verified | `purged_before_verified`, with purges asked for while clocks were set back | None |
| | Scrubbing and retention | `BackupsTest`, `PurgedBytesTest`; `testing/bench/check-upkeep` | Test only |
| | A restore withdraws `purged_at`; a purge that is cut short loses nothing | `PurgeTest`, each engine's test | Test only |
| [Patrol](../../docs/proof.md#the-patrol) | It raises no false alarm | `erasure_lapsed`, with three stores patrolled every 10 s | None |
| | It or a recheck finds planted rows, and a lapse outlasts restarts | `PatrolTest`, `LapseTest` | Test only |
| [Webhooks](../../docs/requests.md#webhooks) | Signed, true when received, and at least once under one id, across leaders | The receivers' record for the second client's erasures, in runs 1 to 14 | Held. The two floods were stopped with messages still to send. |
| [HTTP](../../docs/reference.md#http), [intake](../../docs/requests.md#erasing-from-a-file) | Bad input gets its stated answer, and one bad id erases nobody | 400, 405, 409, 413 and 421; a bad batch and a bad file | Held |
| | The rest of the API, and of the files' rules | `OpenApiTest`, `SubjectFileTest`, `SafeCsvTest` | Test only |
| | An export that ends in good order is whole | `ExportTest` | Test only |
| [Console](../../docs/requests.md#the-console) | It never shows a partial erasure as done, and keeps text as text | `ConsoleTest` | Test only |
| [Monitoring](../../docs/monitoring.md#metrics) | Every metric that is named is exported | `OperationsTest` | Test only |
| [Formats](../../docs/formats.md) | A release opens the kept folders | `KeptFolderTest` | Test only |
| | An unknown version is a clear error | `FenceLogTest`, `WriteLogTest`, `AuditLogTest`, `FenceMachineTest`, `JournaledEngineTest` | Test only |
| [Packaging](../../docs/deploying.md#installing), README | The demo runs, from a checkout and from the archive | `.ci/check-release`, at `8f79399`; the README's commands on a machine with two cores, at `7ed85b6` | Held |
| [PostgreSQL](../../docs/postgres.md) | It keeps the promises through crashes and restores, and audits rows refused with `CE002` | `PostgresFaultsTest`, which judges its own history | Test only |
| [Redis](../../docs/redis.md) | The same | `RedisFaultsTest` | Test only |
| [Your store](../../docs/writing-a-connector.md) | The page's example passes the contract | `AddYourStoreTest`, `NotesContractTest` | Test only |

## Not checked

- PostgreSQL, Redis and the console were never run on separate machines or under the bench's load.
- That a purge meets its deadline in a large store, and that a webhook is never sent early.
- A full audit spool on a real node, and the other limits that take gigabytes or hours to reach.
- The systemd units, and an upgrade between two different releases.
- The [faults that were not made](fault-tests.md#not-tested-here). [Performance](one-machine.md) covers the figures.

## What the bench excuses

- On separate machines it does not know when a node was down, so `complete_while_store_down` and
  `pending_store_not_named` judge only the [runs on one machine](fault-tests.md#on-one-machine). The second client watched
  the ports, and checked that a dead store was named.
- A request that overlaps an erasure may go either way. A job is judged from when its take was sent, up to 0.5 s earlier.
- An unanswered write may have landed, and may explain one audit event.
- A refusal as `unverified` is never a violation. It becomes a bystander failure only after 30 s of retries, so read
  `bystander_max_stall_ms` too. Neither figure covers warm-up.
- A node is excused from its fault's start until it serves again, however long that takes, up to ten minutes. So the
  bystander figures leave out a power loss of every machine, the outage before a recovery, and stores that are slow to start.
- A slow acknowledgement is no violation, so read `ack_p99_ms` too.
- A raw count is the store's own verifier's word. `LyingSweeperTest` and `PurgedBytesTest` look beneath it.
- A replica's reads may lack live rows. Of a subject with over 100 rows, only the final scan checks the live ones.
- SIGKILL keeps the page cache, so only the power losses on separate machines check that a sync precedes its answer.

`CheckerTest` gives the checker a bad history for each violation, beside a good one that is nearly the same.

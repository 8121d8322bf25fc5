# An independent reading of changed tests and of arguments that a bug cannot be fixed

A model that wrote none of these changes read them at 08685c6a. It ran no test, model or mutant.

After this reading, the lost cases of `SeatingTest` and `SalvageTest` came back, the first as an expected failure of known-24. `StoreReportsTest` and `WebhooksTest` now allow only `node_down` alerts.
open-2, open-3 and open-19 got tests that are expected to fail. `AttachLocksTest` is still not restored.

`CongestionTest` has its 2 s of calm again, and `OverloadedGateTest` its read under load. The gate's two other old checks are back as expected failures of peak-1.

## Changed tests

This covers the changes since 427827bd outside `connectors/`, `server/hub` and `sdk/`, and one earlier commit. Files that are not named only gained cases or assertions, or followed a changed signature.

| Test | Verdict |
|---|---|
| `SeatingTest`, in bb4656a3 | It is as strict. It waits for both groups' leaders before each case, and no assertion changed. It no longer meets, by chance, a stop or a change of members before a group's first election. |
| `SeatingTest.aDeadMemberIsReplacedThoughAnotherNodeRestartsAtEachStep` | **One case is lost.** A survivor used to crash from the step at which the list counts the newcomer. That step is now `COUNTED`, but the crashes begin at `JOINED`, one step later. The test's comment still gives the old boundary. The row `1, true, COUNTED` is missing, as an expected failure if need be. The rest is stricter, since the wait for the newcomer's poll is gone. |
| `SeatingTest`, the other cases | They are stricter. The expected failure of reports-3 is now a plain assertion. |
| `StartupGateTest.aPartingDoesNotOutliveItsList` | It is as strict for the new rule. Its old input, the announcement of a joiner, now keeps the parting on purpose. A new case checks that, and that a missed list drops it. The model has fixed members, so it does not check this rule. |
| `WitnessesTest` | It is stricter. One case now vouches with nodes of two stores, and the case for open-2 requires that the old pair clears nothing. |
| `LostFactsTest` | It is as strict. Two expected failures became assertions of closed stores and of absent dates. |
| `RandomSourcesTest` | It is stricter. The next table says what it still allows. |
| `SurvivingTokensTest` | It is as strict. An unsealed revocation must now stop the recovery, and both rulings are checked. The two cases lost their second, silent store, which another case still has. |
| `ApiFixture` | No assertion is lost. Its archive claims to hold every mark, so tests on it cannot meet the new 503 for an unwitnessed change. |
| `ShipperTest`, `FieldFatesTest`, `MemoryCluster`, `Cluster` | They are as strict. They follow parsed commands, a new field and new parameters. |
| `SlowDisksTest`, `OldDisksTest` | They are stricter, by ten seeds and by one case. |
| `startup.pml` and its `check` | They are as strict. The gate's new rule is the same for three and five nodes, and allows more runs for four, under the same assertions. CI checks that rule with only one restart, though the related flaw `BLOCKERS_STAY_IN_TERM` is shown with two. |
| The mutants `half-vouch`, `restore-loses-rows-called-new` and `start-ignores-archive` | Each removes the same safeguard from code that was moved or renamed. |
| `AuthorityBackupTest`, `AuthorityRecoveryTest`, `UnnoticedOldDisksTest` | They keep every assertion. Each adds the `hold confirm` that such a recovery now needs. |
| `OldAuthorityDisksTest` | It is as strict. The erasure on old disks must now be in force but unconfirmed, and still has id 2. |
| `TotalLossTest`, `BucketsTest` | They are stricter. They keep their assertions, and follow the new need for an archive's folder and for `--new-address`. |
| `ServiceTest.joiningNeverDeletesAReopenedSubjectsRowsUnasked` | One requirement was reversed on purpose, for hubs-4. Restored rows that were once called old are no longer deleted unasked. The test requires that they stay hidden, and go after a new answer. |
| `DiskIdentityTest`, `PutBackCopiesTest` | They are stricter. The old cases clear the authority's memory, so they still test the writer's and the third copy's alerts alone. The expected failure remains for an authority that has restarted. |
| `RecoveryTest`, the case of a damaged log | It requires more rows than before. It takes the gap's end from the product's own report, and only bounds it between 42 and 57. |
| `ReplicaTest` | It is stricter, since two expected failures became assertions. The case for links-9 starts `PrimaryLookout` itself, so it does not show that a real node starts one. |
| `SalvageTest` | Its assertions are stricter, but **its setup is easier.** The former node is now given the shard map. The old case, in which that node has not heard of the split, is gone. |
| `DiskRoomTest` | It dropped the assertion that a full disk is ignored with three copies. That was the bug, and three new cases of `BadDiskTest` replace it. |
| `HostTest.aGuestsRefusalsAreAuditedUnderItsName` | Its assertions are the same. It no longer shows that a first generation's write skips the guest's predicate, because `Judge` dropped that rule on purpose. |
| `WorkersTest` | It is stricter. The script is the same, and the job must now succeed. |

## Checks that release 0.4.0 loosened

| Test | Verdict | What is missing |
|---|---|---|
| `CongestionTest` | It is partly restored. | The limits of 105 ms and 200 ms are back, but as three expected failures of peak-1. `theLimitEndsWithTheOverload` still allows 15 s of calm, where it allowed 2 s. |
| `OverloadedGateTest` | It is partly restored. | The case of open threefold load is back, with its backlog and its draining as expected failures. It lacks the old check that a read passes under that load. The stall case no longer requires every write to be judged during the stall. A bulk loader's backlog must stay under 447 batches, where the limit was 120. |
| `StoreReportsTest` | It is not restored. | It still excludes only `store_fault` and `sweep_failing`. It should assert the exact alerts. |
| `WebhooksTest` | It is not restored. | It still excludes only `sweep_failing`. It should assert the exact alerts. |
| `SlowDisksTest` | It is restored to 40 seeds, and its mutant is back. | The 3,000 seeds were a search for one expected failure, and never a passing check. Thirteen of the first 125 seeds once failed, and none above 40 is pinned. The mutant now names `DiskPaceTest`, a unit test. |
| `RandomSourcesTest` | It is mostly restored. | The earlier recovery's doubts are computed exactly, and each later doubt needs a cause. An uncontested cancellation must stand. A contested one may still wait again under the recovery's hold, or be carried out. |
| `OldDisksTest` | It is as strict as the new rule allows. | With half of the nodes down it requires a wait, and then service once a node returns or an operator vouches. The old case needed neither. The argument in open-2 that it cannot return holds. |
| `AttachLocksTest` | It is not restored. | The old case still lets go after 60 ms. The new case has readers on a timer of 0.9 s, and pg7-2 records that readers on a timer passed without the fix, because they leave gaps by chance. Readers that let go only after `attach` has waited 0.9 s are missing, as an expected failure if need be. |

## Claims that the rest cannot be fixed

A cost in speed, availability or compatibility is not counted as a proof, because this round keeps such fixes. The fixes named here are untested proposals.

| Bug and claim | Verdict |
|---|---|
| open-2: current disks cannot serve with exactly half of the nodes down. | It holds while either half may witness an erasure. The two runs look the same to every node that is up. |
| open-2: a cluster with one store and no archive cannot be fixed. | **It does not hold.** Old disks cannot be noticed there, but the acknowledgement can be withheld. The erasure could get the existing answer "in force, but not confirmed". Today `Quorums.byAllButOneStore` asks such a cluster for no witness. No test of open-2 is expected to fail. |
| open-3: an erasure with no surviving copy cannot be brought back. | It holds. But an erasure is still acknowledged while its archive fails or is 2 s late. Answering "in force, but not confirmed" then remains to be tried. |
| open-4: three cases stay silent. | **It holds only for a lease that is cut off.** Waiting for a durable record was dropped for its 55 ms. Members could also save what they have heard with no writer waiting, which would cover a later restart. An only copy with no lease could give an unknown outcome after its second, and three copies could wait as one does. |
| open-5: nothing runs when a superuser turns the triggers off or changes a role. | It holds for the triggers. **It does not hold for views,** which can be bound beforehand. `attach` and the triggers could set `security_invoker` on every view of a personal table, and refuse or filter a view whose readers would lose access. |
| open-6: a restore from before the attach is open until an agent comes. | It holds. Nothing of Cenotaph takes part in the restore or the read. |
| open-6: a cursor cannot be stopped. | It holds for a cursor `WITH HOLD`, short of ending or refusing other subjects' work. **It is not shown for other cursors.** Their transactions are open and show in `pg_locks`, so the acknowledgement could wait for them, or the agent could end them. |
| open-19: a key, revocation or disk with no surviving copy cannot be known. | It holds. Two narrowings remain. A store's list of disks could go to other stores under a seal, as the keys now do. A copy could save a new log's id before it begins that log. No test of open-19 is expected to fail. |
| open-23: a removed member keeps its keys. | It holds that a secret cannot be taken back. **Its power can still be ended,** by rotating the signing key at a removal and by replacing the seal key. The first was rejected for its cost, and the second as a new feature. |
| open-23: a store node's stolen keys need a full stop. | The file claims no impossibility, and names the fix, which is a replicated revocation. Neither part of open-23 has a row in the known issues or a test that is expected to fail. |
| known-8: a forgotten key with no date cannot be told from a new one. | It holds for a bounded table that takes any text. **Two fixes remain.** Shards could refuse keys with no date, or keep keys on disk, which was rejected only on paper. |
| known-12: no lease survives the failure of every clock, or a node that is started twice. | Both hold. The holder sees the same in each pair of runs. |
| known-12: PostgreSQL has no clock but the time of day. | It holds for a standby and for a paused agent. **It does not hold for a dead agent.** A reader could require a live session of an agent. open-7 rejected that because a takeover would close the database, which accepting either agent's session might avoid. |
| known-26: a local account can receive tokens under `up`. | It holds for plain HTTP. **TLS under `up` remains,** and the file itself says that it would work. |
| pgops-5: a restore from before a move needs a record of the rows that moved. | **It does not hold.** The agent could record outside the database only that a move has happened, before it confirms an erasure. A database from before that would stay closed until an operator acts, as it now does for `attach --after`. That deletes nothing and needs no key. |
| reports-3: a survivor's crash before the newcomer votes is the case of known-24. | **The argument that it cites is out of date.** known-24 says that the stores cannot tell, because only two members may hold an acknowledged tombstone. With two or more stores, an acknowledgement now needs store nodes or archives as witnesses. Letting them vouch for the crashed member remains to be tried. Votes, unwitnessed commands and the audit log would need an argument of their own. The case is asserted as a limit, and is not expected to fail. |

# The tests that 0.4.0 changed

A changed fault test must be as strict as the old one. So a model that wrote none of the changes read every test, mutant and
CI script that was changed or deleted since 0.3.0 (`73e5f723`), outside `connectors/postgres`. Three checks had become looser
than their change required, and two mutants had gone without a successor. All five are mended, and none had hidden a bug in the
seeds that were run.

| Change | Verdict | What was done |
|---|---|---|
| The simulation counts an emptied data disk as a lost log | **Loosened.** Seed 385 with three copies needs it: a copy crashed while it was rebuilt, so had no backup, and lost its data just before the others restarted. But the excuse covered every copy, also one whose log can replay the data. | It now covers only a copy whose log was replaced and that has no backup. 500 seeds pass. |
| `Convergence` confirms the holds after 45 s if a duplicated node has no mark | **Loosened.** The wait for an operator is the stated price. But the confirmation was also sent to an authority that was serving, where it could hide another stall. | It is now sent only while no member is cleared. 2,000 seeds pass, and one of them uses it. |
| `RandomSourcesTest` rules on whichever subjects the recovery doubts | **Loosened.** The product chose its own expected result, so a recovery could doubt anyone, and then erase them. | A first recovery may doubt only a subject on whom the histories differ. A ruling adds at most one tombstone, and none over a hold that follows the last reopening. 100 seeds pass. |
| The mutants `any-tombstone-ends-a-hold` and `recovery-cancels-by-the-clock` are deleted | **Loosened.** Their rules live on in `Plan`. | Both are back, the second as `recovery-cancels-another-request`, and are caught. |
| The mutants `old-agent-folders-stand-in` and `recovery-keeps-a-lifted-hold` are deleted | Their rules are gone. | |
| The other mutants have a new format | As strict. The edits that differ follow the code that moved. | |
| `RecoveryGapsTest` is deleted | The promise changed: such an erasure gets a new id. | Its case is now in `RecoveredRecordsTest`. |
| `OldDisksTest` has fewer than half of the stores down at a restart, not half | The promise changed: more than half must vouch. Its other cases are stricter. | |
| `TakeoverTest` looks by a timer, and its writes follow the primary | Stricter: the same 2 s, on eight seeds and with no expected failure. | |
| `RebuildTest` and `LateReopeningsTest` expect a refusal and a ruling | The promise changed: a recovery infers no order. | |
| Witness quorums, named generations, new ids, tokens shown once, `--unread`, and refused 0.2.0 senders | The promise changed, and the tests assert the new one. | |
| Expected failures became assertions of a limit: lost disks, leases and clocks, Redis's refusals, two checkpoint chains, a crashed member | The promise changed. **These are not fixes.** | |
| The system's `LeaseTest` uses three copies | As strict. A lost lead could also give its 503, but the test failed when leases were made never to end. That was tried once. | |
| Most Redis tests call `onLease()` | As strict for the lease. The new default is in `BarrierTest`, `ClockTest`, `RedisFaultsTest` and `RedisStandbyTest`. | |
| `.ci/run` runs stages side by side | It runs every check that it did, except compatibility with 0.1.0's client. 0.2.0's client must now be told to upgrade. | The alert rules' test, which the manual listed but no stage ran, is added. |

## What is still looser

- After an earlier recovery, `RandomSourcesTest` accepts any doubt. It also lets a cancelled request wait again under the recovery's
  own hold, and appear more than once.
- CI's test nodes use the quick compiler alone, so only the bench, the demo and the examples run optimized code.
- The simulation does not count a restored older data folder as a lost log, though it can cost a rebuilt copy its log in the same
  way. No seed has shown it, but one that stops a shard like that would fail the check wrongly.

## A mutant that the simulation no longer catches

`start-answers-before-applying` lets a starting member answer before it has applied the best log. After [witnessing](../witness-before-answering.md) came in, the
simulation searched for over 12 minutes and broke no promise with it. The likely reason is that such a member must now also wait to be cleared, and has applied the log by then.
That was not confirmed. The safeguard still stands, so the mutant now names `StartupGateTest`. A scripted simulation that holds back the member's apply would be stronger.

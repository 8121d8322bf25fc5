# Races in the tests of the authority, the tools and Redis

The tests ran in loops on a machine with six to eleven runnable threads for each core, most of them under a small program that holds random threads still.
The one fault of the product has [its own page](second-agent-stood-by-too-early.md).

| What ran | Runs | Failures |
|---|---|---|
| All tests of `server/authority`, before the changes below | 2 | 0 |
| Its ten classes with the most threads, before the first change below | 1 | 1 test |
| Five classes with real Raft groups, after it | 6 | 0 |
| All tests of `server/authority` after them, with no threads held | 1 | 0 |
| `connectors/redis` | 3 | 0 |
| `tools/launcher`, `tools/intake` and `server/agent` | 3 | 0 |
| `tools/cli` | 2 | 0 |
| `examples/redis/run`, after the fix, with no threads held | 5 | 0 |
| Every mutant that names a test | 1 | 0 |
| The 42 mutants of the store's nodes, the client, the hub and Redis whose tests wait, with no threads held | 2 | 0 |

## What changed

| Test | The race | Seen | Now |
|---|---|---|---|
| `SlowTransferTest.aTransferWhoseLastChunk…` | Another member took the lead while the test held a chunk. The former leader never hangs up, so the chunk blocked the follower for good. | Once in 3 runs | `Cluster.lastingLeader` keeps the others from standing. |
| `RatisFaultsTest.aLeaderWhoseHandOver…` | The leader changed after the test had found it. | By reading | The same |
| `CrashedLogTest`, three tests | Stopping the leader could elect another, whose first entry began a new segment on the member that was stopping. | By reading | The same, and the damaged log is a follower's. |
| `SlowTransferTest.theMemberNeeds…` | A burst that outlasts a chunk's 24 s rightly causes a second snapshot. | By reading | Only one that comes that late is excused, and another turn follows. |
| `ReplicationTest.anyMemberCommits…` | A call's 5 s include its time in the queue. With no election, 266 of 300 commands were committed by then. | Once, in a whole CI | Thirty of the 300 are in flight at a time. Each must still get its own answer at its first sending. |
| `ReplicationTest.laggingAndEmpty…` | It looked for a purge that runs in the background, and only on one of the two members that may lead. | By reading | It waits for the purge on both. |
| `WebhookDeliveryTest.anEndpointThatIsGone…` | A first window of 4 s passed for the rest after it, and the mutant survived. | By reading | The rest is timed from the window's last message. |

A leader changes on a busy machine in three ways: a follower's timer of 300 to 600 ms runs out, the leader hears no majority for 600 ms, or it hands over because its disk is slow.
`lastingLeader` removes the first and the last. After the second, the same member leads in a new term.

## A second reading of the tests that repeat a turn

A model that did not write them compared them with their earlier forms.

- `ConfirmedReadsTest.aPrimaryThatNoFollowerConfirmsHandsOutNothing` and `SlowTransferTest.theMemberNeeds…` make every earlier assertion in every turn, and a turn that fails ends the test.
  Five turns that show nothing pass, as one did before. Their four mutants would then survive, which fails the CI.
- `SlowLeaderTest` asserts at once that another member leads, where it had asserted that the former leader did not. That is no weaker, since Ratis commits nothing that a leader has yet to sync.

## What still depends on the machine

- Redis's tests play the agent, and must forget a refusal within the app's 3 s.
- `SeatingTest.twoOfThreeGoOn…` needs one commit within 5 s.
- `CrashedLogTest` and `RatisFaultsTest.aLeaderWhoseHandOver…` fail if the leader hears no majority for 600 ms at one moment of the test.

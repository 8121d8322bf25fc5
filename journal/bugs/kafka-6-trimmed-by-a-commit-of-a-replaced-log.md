# The hub trims by a commit of a replaced log

It came from an independent test of [kafka-5's fix](kafka-5-trimmed-by-a-commit-with-no-epoch.md), which asked what is lost if consumers are not stopped for a restore, and who loses it.

## How it shows

A consumer is at work on a batch while its topic is recreated, or the brokers' disks are restored. It commits its old place, with an epoch that the new log has too. Its next poll is told that the log is shorter, and it goes back, but has nothing to commit yet.
If the log outgrows the commit before the hub's next look, which is up to 10 s later, the hub takes the commit for sound. It deletes the records that the consumer has not fetched by then.

It is the hub that loses them. Two topics went through one restore, and both consumers went back to offset 0. With no trimming the consumer was shown all three new records, and with it only the third.
The trials kept the hub from looking in that window, by a pause or by turning trimming on afterwards. A recreated topic is the likelier cause, since both logs often have epoch 0.

## The fix

A poll's offsets carry [a receipt](../kafka-receipts.md) that names their records' stamps, and the hub compares those with the log. `KafkaTrimmingTest.aReceiptOfARecreatedTopicTrimsNothing` shows it.
A commit with an epoch and no receipt counts only once a later one has followed it, or it is at the log's end. `KafkaOperationsTest.aCommitOfAReplacedLogSparesWhatItsConsumerWentBackFor` shows that. What such commits leave open is [kafka-7](kafka-7-trimmed-by-a-bare-commit.md).

The rest of this page is from 0.6.0.

## Why it was not fixed then

The log and the commit are those of a consumer that has read the records, and the admin client gives neither a commit's time nor its topic's id. So a fix needs the libraries. All of these were judged on paper.

| Option | Verdict |
|---|---|
| Put the last record's stamp in the commit's metadata, and have the hub compare it | It would close the bug for commits of `nextOffsets`, but is a new format in three libraries. |
| Have `nextOffsets` hold a position that went back | It is small, but only shortens the window. |
| Distrust each group's first commit after the hub has seen the log replaced | A sound commit then holds erasures up, and a hub that takes over has seen nothing. |

If the log has grown before the consumer's next poll, the consumer itself skips the records, and its next commit is sound in every way. No hub can tell that.

## Why the hub cannot close it alone

A hub that has just started finds three records of epoch 0, and a commit at offset 2 with epoch 0. Either the group has read two records and is idle, or its consumer has outlived another log and gone back.
Every call that the hub makes is answered alike in both cases. It must trim in the first and must not in the second, so no rule over those answers is right in both. The expected-to-fail test is this very case, since it has no earlier log for a hub to remember.

That leaves ways to narrow the bug. These too were judged on paper, and none was built.

| Option | What it leaves open | What it costs |
|---|---|---|
| Once the topic's id, or the last record that the hub read, has changed, distrust a commit between the group's last on the old log and that log's end. A commit outside that range ends the doubt. | A hub that starts or takes over, and a commit past the last end that the hub saw. | A third kind of doubted commit. A group that stops inside the range holds erasures up, and resetting it to the same place does not help. |
| Distrust every commit that a new hub finds until the group commits again. | A stale commit that arrives after the hub's first look. | An idle group holds erasures up after every restart of a hub. |
| Go by a commit only once a later one has followed it, or it has stood within the log for the topic's time limit. | A consumer that went back and commits nothing for that long, or one that makes several stale commits. | An idle group's erasure can take one more limit, which is five minutes in the manual's example. |
| Read the commits at every look, and while the store is paused. | A log that outgrows the commit within a second, and a hub that starts or takes over. | Ten times as many calls to the groups' coordinators. |

Noting only the commit that stands when the replacement is seen is not enough, because the stale one usually comes later, when the consumer ends its batch.
Of the four, the third is the best, because it needs no memory and so covers a takeover too. The stamp in the commit's metadata is still the fix to build. It names the record itself, so it could replace the comparing of epochs and the list of stray commits for every group that uses the libraries.

## What was tried

Each case ran once, on three brokers with two hubs. The consumers were Java's. Commits with no epoch were made by the admin client, as a reset makes them, and KafkaJS and Python were not run.

| Case | Result |
|---|---|
| A restore under a consumer whose epoch was 0, 1 or 2, where the restored log had reached 4 | Nothing was lost, and trimming went on. |
| The same with epoch 4, or a recreated topic, and new records before the next poll | The consumer was shown one of three records, and the hub trimmed the others. |
| A restore with equal epochs, or a recreated topic, and a poll before the new records | This bug. |
| A rolling restart of the brokers, and then a kill of each hub, with a Java group | Every live record was shown, trimming went on, and the erasures completed. |
| The same with two groups that commit no epoch | Trimming stopped, and the erasure named the way on, which worked. With one group behind it took two deletions, which the message and the manual now say. |
| A group with a commit on one of the store's topics that does not name it | The erasure blamed that commit. It is now ignored: see `aGroupIsNotBlamedForATopicThatDoesNotNameIt`. |
| Two unclean elections that bring an erased record back, the second while both hubs are frozen | The erasure turned partial again. |

## Found by reading, and not reproduced

- In the last case the hub began its sweep afresh, and so read the log again. Kafka's consumer seems to compare only the end of its epoch with its position, so a hub that carried on might miss the returned record. That needs a replica that cannot reach its leader, and an election within 4 s. The hub could read its last record again after each change of leader, and compare the epoch.
- `DeleteRecords` names no epoch and no topic's id. A hub that stalls between reading the commits and that call, while the log is replaced and grows again, would delete from the new log.
- A stretch that may have been skipped ends at a commit, while its consumer may be a batch further on. If retention takes just the stretch, the hub would trim the rest of that batch a segment early.

## The test could go either way

It took any mention of the group in the erasure's `waiting_for` for the hub's refusal to trim. But a hub whose call to a slow coordinator times out also names the group. The test then found every record still there, and failed because the bug seemed fixed.
It now waits for a reason that names the partition too, or for the records to change, and judges the same reading that ended the wait. It also compares with what the topic held before, so that a record which was sent twice cannot pass for the bug.
With a hub that was patched to time out on its first six readings of the commits, the old test failed in that way and the new one passed, in one run each.

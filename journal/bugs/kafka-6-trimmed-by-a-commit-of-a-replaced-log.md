# The hub trims by a commit of a replaced log

This bug is open. It came from an independent test of [kafka-5's fix](kafka-5-trimmed-by-a-commit-with-no-epoch.md), which asked what is lost if consumers are not stopped for a restore, and who loses it.

## How it shows

A consumer is at work on a batch while its topic is recreated, or the brokers' disks are restored. It commits its old place, with an epoch that the new log has too. Its next poll is told that the log is shorter, and it goes back, but has nothing to commit yet.
If the log outgrows the commit before the hub's next look, which is up to 10 s later, the hub takes the commit for sound. It deletes the records that the consumer has not fetched by then.

It is the hub that loses them. Two topics went through one restore, and both consumers went back to offset 0. With no trimming the consumer was shown all three new records, and with it only the third.
The trials kept the hub from looking in that window, by a pause or by turning trimming on afterwards. A recreated topic is the likelier cause, since both logs often have epoch 0.

`KafkaOperationsTest.aCommitOfAReplacedLogSparesWhatItsConsumerWentBackFor` is expected to fail.

## Why it is not fixed yet

The log and the commit are those of a consumer that has read the records, and the admin client gives neither a commit's time nor its topic's id. So a fix needs the libraries. All of these were judged on paper.

| Option | Verdict |
|---|---|
| Put the last record's stamp in the commit's metadata, and have the hub compare it | It would close the bug for commits of `nextOffsets`, but is a new format in three libraries. |
| Have `nextOffsets` hold a position that went back | It is small, but only shortens the window. |
| Distrust each group's first commit after the hub has seen the log replaced | A sound commit then holds erasures up, and a hub that takes over has seen nothing. |

If the log has grown before the consumer's next poll, the consumer itself skips the records, and its next commit is sound in every way. No hub can tell that, so it is in `docs/faults.md`.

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

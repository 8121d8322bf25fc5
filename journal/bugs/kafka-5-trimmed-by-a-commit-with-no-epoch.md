# The hub trimmed by a commit that named no epoch

KafkaJS commits no leader epoch, and never goes back when a log is cut. If the log had grown past its commit again before the hub looked, the hub deleted the records that had taken the lost offsets.

## The rule

Nothing in a log tells whether a leader other than the first began with all of it. So the hub takes the first record that it reads of any such leader as the start of a stretch that may have been skipped.
The stretch ends at the furthest commit with no epoch that the hub then finds, and has at least that one record. Such a commit trims up to the stretch, and no further until the stretch has left.
It leaves by retention, or when an operator who knows that nothing was lost deletes it. The erasure's `waiting_for` names the group and that way on.

The rule needs no memory, since a hub that starts reads every record, and its first is then the first of a leader. That is also the cost. Once a partition has had a second leader, a KafkaJS group needs the operator or the retention after each change of leader, each restart of the sweeping hub and each outage of Kafka.

## Options

| Option | Verdict |
|---|---|
| Have the library put the epoch in the commit's metadata | Rejected on paper. The consumer still skips the records, and its next commit is sound. |
| Have the library go back as well | Not built. It needs an admin client, the last commit's metadata, and a second reading of the partition at every change of leader. It would remove the cost. |
| Go by such a commit unless the topic allows unclean elections, or the hub has seen the log lose its end | Built first, and replaced. It lost a record when the election was forced and the hub had not read the old end. |
| Take the log's end at the change of leader as the stretch's end | Rejected on paper. A trimmed log is empty then, while a consumer may be ahead of its own commit. |
| Go by such a commit only under the first leader | Rejected on paper. It is simpler, but no operator could ever start the trimming again. |
| Remember the stretches across an outage | Rejected on paper. Restored disks give the same epoch out again. |

`KafkaFaultsTest.norDoesOneThatNamesNoEpoch` has an allowed, a forced and an unseen election on real brokers. The last lost a record until this rule. `PartitionLogTest` has the stretch's bounds.

## Commits that do name an epoch

Restored disks take the epoch back too, so a consumer that outlived them could commit an epoch that the partition had not reached. No later epoch stopped that commit. It now counts as none until it is replaced, like one past the end, and the erasure says so.
The hub also forgot those commits whenever Kafka was silent for four seconds, and now keeps them.

Neither the hub nor Kafka's own consumers can tell two logs apart that have the same epoch at the same offset. That takes a restore of the controllers' disks, or a recreated topic, under running consumers. That was [a further bug](kafka-6-trimmed-by-a-commit-of-a-replaced-log.md).

## Holds

A hold promises that its subject is not erased, and that rows which a store has declared as kept stay. A topic declares none, and trimming takes only what every named group has finished with, whoever it belongs to. So in 0.6.0 it went on under a hold, as an app's own deletions do. It [no longer does](../kafka-holds.md).

# What a group has been given

## The problem

The hub trims what every named group has committed, but an offset does not say that the records before it were read. A consumer may have sought past them, started at the latest offset, or read another log with the same offsets ([kafka-6](bugs/kafka-6-trimmed-by-a-commit-of-a-replaced-log.md), [kafka-8](bugs/kafka-8-trimmed-what-a-consumer-skipped.md)).
An independent tester also showed seven ways in which the libraries believed their client, and so passed a record that nobody had judged or written.

## The rule

The Java and Python gates keep their own account of each consumer: how far each partition has been judged, and where the consumer must go back to. A poll first settles what an earlier one owes, and fails if it cannot.

The account goes to the hub as a receipt in the commit's metadata, such as `cenotaph 5@1767225600000 17@1767225603000 0-5 9-11`.

- The two marks are the offset and timestamp of the first and the last record that were given. The hub reads those that are still in the log. The last exposes a commit of another log, and the first a consumer that read on into a recreated topic.
- The ranges are jumps: offsets that the group passed for no known reason. What follows the last record is one too. When trimming reaches a jump, the hub looks into it with `read_committed`. It goes on if it finds only markers and aborted records.
- A consumer that does not begin where its last poll ended reads the group's commit and the log's start. So it inherits the jumps of the consumer before it, and drops those that have left.

A commit with no receipt is *bare*. It keeps the rules of 0.6.0, and one that names an epoch now counts only when a later one has followed it or the group is at the end.

## Options

All but the last two were judged on paper.

| Option | Verdict |
|---|---|
| Trim by no bare commit | It would close [kafka-7](bugs/kafka-7-trimmed-by-a-bare-commit.md), and delete the rules for epochs. But every app of 0.6.0, Java's default of automatic commits, KafkaJS and Connect would stop trimming, and their erasures would wait for retention. |
| A receipt that is one unbroken run | Commits overwrite each other between the hub's looks, and a transaction's marker breaks a run. It would stop at most rebalances. |
| List every gap between polls | A transactional topic has one at many polls, and the metadata holds 4,096 bytes. |
| Have the gate go back for skipped records | It overrides a deliberate seek, and `latest` for groups that trim nothing. |
| Give every assigned partition in each Java poll's offsets | An app that pauses a partition while a thread works on it would commit that work with the next idle poll. So a poll gives only those that have moved. |
| Receipts, with bare commits as the group's word | Built. |
| Doubt a bare commit until it is followed or at the end | Built, for those with an epoch. It leaves a stale commit that happens to equal the new end, and two in a row. |

## What it costs

A poll makes two more calls after an assignment or a seek, and one after a gap of two or more offsets. A trim reads up to two batches for each partition and group. An aborted stretch takes one more trim, which is up to 10 s, and so does a busy group's bare commit. None of this was timed.
A group that starts at `latest` on a backlog now holds erasures up until an operator decides, or retention does.

At first the hub took every commit of Python's for a bare one, since confluent-kafka sends the metadata with a closing zero and hides that when it reads it back. Only the test with the real client showed it.

A consumer of confluent-kafka allows no weak reference, so its account is dropped once its count of references shows that only the account has it.

## KafkaJS

It sends a commit's metadata only if the app commits by itself, and a batch's handler cannot read the last commit. So its commits stay bare.

Its retry can [skip a partition](bugs/topics-16-typescript-confirmed-an-unsent-record.md), and nothing public tells a keyed record's partition. One call for each key would be thousands of calls. Sending again after any retry would repeat the other partitions' records, and fail every transaction that meets a new leader.
So the gate notes how KafkaJS sorts the messages, through the `reduce` of the array that it hands over, and repeats only the partitions that have no answer. That rests on the inside of 2.2.4, and a test with the real client guards it.

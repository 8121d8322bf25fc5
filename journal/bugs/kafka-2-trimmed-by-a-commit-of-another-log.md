# The hub trimmed by a commit from before the log lost its end

## How it showed

A group committed offset 3. An unclean election then cut the log back to 1, and the new leader took three records. The hub deleted two of them, which the group's consumer would have gone back for.
Likewise, a commit past the end counted as none [only until the log had grown past it](kafka-1-trimmed-what-nobody-had-read.md). Both were suspected from reading, and reproduced on three brokers.

## The fix

The hub notes where each leader's epoch begins while it reads the headers. A commit reaches no further than the first record of an epoch later than its own, which is the rule by which Kafka's consumers go back.
The Java and Python libraries dropped the epoch from the offsets that they made, and now keep it. A commit that the hub has seen past the end counts as none until it is replaced, which covers KafkaJS and a reset of offsets.

`KafkaFaultsTest.aCommitFromBeforeAnUncleanElectionTrimsNoRecordOfTheNewLeader` and `KafkaOperationsTest.aCommitThatWasPastTheEndStillTrimsNothingOnceTheLogHasGrownPastIt` each lost two records without that.

That left [a commit with no epoch, which the log has grown past before the hub looks](kafka-5-trimmed-by-a-commit-with-no-epoch.md).

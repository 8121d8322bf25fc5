# The hub trimmed records that a group had never read

## How it showed

It was found by reading the trimmer, and then reproduced on three brokers. A group's commit can lie past the end of a partition, after an unclean election or a mistaken reset of offsets.
Its consumers then start again by `auto.offset.reset`. But the hub took the lesser of the commit and its own position, and so deleted each new record within seconds of its arrival.

## The fix

The hub lists the ends after it has read the commits, and a commit past the end counts as none. `KafkaOperationsTest.aCommitPastTheEndOfTheLogTrimsNothing` failed without that.

A log that grows past such a commit was [a second bug](kafka-2-trimmed-by-a-commit-of-another-log.md).

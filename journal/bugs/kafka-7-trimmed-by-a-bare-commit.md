# The hub trims by a bare commit

This bug is open. It is what remains of [kafka-8](kafka-8-trimmed-what-a-consumer-skipped.md) and [kafka-6](kafka-6-trimmed-by-a-commit-of-a-replaced-log.md).

A commit with no receipt comes from KafkaJS, from Java's automatic commits or `commitSync()`, from a consumer with no library, from a library of 0.6.0, or from a reset of offsets. If its group has skipped records, the hub trims them.

**Cause.** A group that has read two records and one that has sought past the first make the same commit. So no hub can trim for the one and not for the other.

**The fix that is left** is to trim by no bare commit. All those groups would then wait for retention, so it needs receipts for KafkaJS first, and a release in which apps can move over. [The journal of receipts](../kafka-receipts.md#options) has the options.

`KafkaTrimmingTest.aBareCommitSparesWhatItsConsumerSkipped` is expected to fail.

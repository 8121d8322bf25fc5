# receipts-4: records that a listener skipped were trimmed

**Found by** an independent tester of the fixes to Kafka. Release 0.6.0 has it too.

**How it showed.** A running Java worker sought to the end in `onPartitionsAssigned`. Two live records were never shown, and were trimmed.

**Cause.** The gate took a gap within one poll for aborted records. But a rebalance's listener runs inside the poll, and may seek.

**Fix.** If the group's generation has changed during a poll, a gap is a jump, which the hub looks into. Python had the same rule, and has the same fix.

**Test.** `KafkaTrimmingTest.soDoThoseThatAListenerSkipsInARebalance`, in Java only.

**Cost.** Each poll reads its consumer's generation twice.

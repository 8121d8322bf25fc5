# Restored old records left an erasure complete

An independent tester of Kafka found it. A restore brought back an erased subject's record from before the gate. The store was faulty, but the erasure stayed complete.

**Cause.** Such records took confirmations back only if the running cleaner had seen the log go back, and any outage ends the cleaner.

**Fix.** Any record with no header [takes them back](kafka-9-an-ungated-record-left-erasures-complete.md), so nothing needs remembering.

**Test.** `KafkaViewsTest.aRecordWithNoHeaderTakesConfirmationsBackUntilItHasLeft` shows it.

# A Python poll that raised lost jobs

An independent tester of Kafka found it. A signal's handler raised while the poll filled its batch. Those jobs were never shown, and were trimmed.

**Cause.** The client drops what it has gathered but keeps its position, which the next poll handed out.

**Fix.** The gate notes the positions before each poll and goes back to them. Where it has none it goes back to the group's commit or the log's start, which may repeat records. It is part of [the gate's own account](../kafka-receipts.md).

**Test.** `KafkaLibrariesCheck.pythonLosesNoJobToAPollThatRaisesAndNoneThatItSkipsIsTrimmed` shows it.

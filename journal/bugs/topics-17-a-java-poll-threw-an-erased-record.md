# A Java poll threw an erased subject's record

An independent tester of Kafka found it. A record that could not be deserialized came out whole in the exception, after its subject's erasure.

**Cause.** The client's own poll was outside the screening.

**Fix.** The gate judges the exception's header, and seeks past a dead record. One with no header throws `UnlabelledRecordException`, which has no content.

**Test.** `KafkaAccountTest.aRecordThatCannotBeParsedIsThrownOnlyIfItsSubjectIsLive` shows it.

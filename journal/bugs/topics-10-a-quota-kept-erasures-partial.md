# A quota kept erasures partial

An independent tester of Kafka found it. Under a quota for reading, the hub gave up on 96 partitions every 30 s, and began again.

**Cause.** It counted only the progress of the one partition that it waited for.

**Fix.** The progress of any partition that is behind counts. An outage still has the hub read everything again, since the disks may have been restored.

**Test.** `BacklogTest` shows it.

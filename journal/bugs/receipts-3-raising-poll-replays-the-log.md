# receipts-3: a Python poll that raises replays the log for a new group

**Found by** an independent tester of the fixes to Kafka. No release has it.

**How it showed.** A new group started at `latest`, and a signal's handler raised in its first poll with a record. The worker was shown the whole backlog. Release 0.6.0 lost that poll's job instead.

**Cause.** With no position and no commit, the gate goes back to the log's start.

**Still open.** The gate could take the first record of such a poll by itself, and so learn the true start.

**Test.** It has none yet.

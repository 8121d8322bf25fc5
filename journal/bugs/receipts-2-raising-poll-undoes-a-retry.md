# receipts-2: a Python poll that raised undid the app's own seek

**Found by** an independent tester of the fixes to Kafka. Release 0.6.0 has it too.

**How it showed.** A worker sought back to a job that had failed, and a signal's handler raised in its next poll. The jobs to retry never came again, and were trimmed.

**Cause.** A seek leaves no position. The gate guessed the furthest of what it had judged and what was committed.

**Fix.** With no known start it goes back to the group's commit, or to the log's start.

**Test.** It has none of its own.

**Cost.** Records since the last commit can be repeated.

# steady-4: the system tests' clients starved in CI

## Found by

A run of CI beside the testers' scripts, at a load average of about 120. A developer who traced [steady-2](steady-2-a-paused-app-loses-its-reads.md) had noticed the cause.

## How it showed

Some of the reads of `OverloadTest.aThousandFullPagesAtOnce` ended with `DEADLINE_EXCEEDED`, where the test wants each served or turned away.

## Cause

A node turns a waiting read away after 8 s, and the client's deadline is 10 s. So a client that pauses for two seconds misses the answer, and the timeout is then the right result. The run kept no trace of the pause, so this is inferred from the code.

With `sched_autogroup_enabled`, Linux shares the cores out by session. The launcher gives every node its own, while all of CI's test JVMs, compilers and mutants had one between them.

## Fix

The system tests and the upgrade checks run in sessions of their own. No test's limits, load or assertions changed.

## Cost

None.

## Wrong guesses

A shorter wait at the node would turn away small reads that it serves today. Calling such a timeout an overload would be wrong after a node's restart.

## Test

None of its own. It has not been shown by repeated runs that the failure is gone.

# operator-16: dead letters of 0.1.0 came back after a restore

## Found by

An independent tester of the operator's tools.

## How it showed

A job died under 0.1.0. After the upgrade, a restore of an older backup handed it out again.

## Cause

0.1.0 did not log dead letters, and later releases logged only new ones.

## Fix

A dead letter's entry now says whether the log has it. Each new primary logs those that do not say so, 4,096 at a time.

## Test

`QueueEngineTest.aDeadLetterOfAnEarlierReleaseIsOfferedUntilTheLogHasIt`.
It fails under the mutant `old-dead-letters-stay-unlogged`. It covers the engine, and not the primary's call of it.

## Cost

One more log record for each existing dead letter, once. A backup that is restored before the node has served on this release still revives them.

## Still open

A restore before the node has served on this release. `JobsTest.aDeadLetterThatWasNeverLoggedOutlivesARestore` is expected to fail. It writes the death into the data
alone, as 0.1.0 did, and does not run that release. No fix was tried. A restore would have to read the dead letters of the data that it replaces.

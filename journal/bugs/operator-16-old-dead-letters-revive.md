# operator-16: dead letters of 0.1.0 came back after a restore

## Found by

An independent tester of the operator's tools.

## How it showed

A job died under 0.1.0. After the upgrade, a restore of an older backup handed it out again.

## Cause

0.1.0 did not log dead letters, and later releases logged only new ones.

## Fix

A dead letter's entry now says whether the log has it. Each new primary logs those that do not say so, 4,096 at a time.

A restore before that is refused if the data holds such a dead letter that neither the backup nor the log has (`OldDeadLetters`). Starting the node once
is the way on. With a cluster made by 0.1.0, a restore before the first start revived the job without this check, and was refused with it.

## Test

`QueueEngineTest.aDeadLetterOfAnEarlierReleaseIsOfferedUntilTheLogHasIt`.
It fails under the mutant `old-dead-letters-stay-unlogged`. It covers the engine, and not the primary's call of it.
`JobsTest.aDeadLetterThatWasNeverLoggedOutlivesARestore` covers that and the refusal, and fails under `restore-revives-old-dead-letters`.

## Cost

One more log record for each existing dead letter, once. A queue's restore opens the data that it replaces.

## What failed

Carrying the deaths into the restored data was considered, and dropped: replaying a job's put makes it waiting again, so the write path would need a look-up.
The test that stood for the open case wrote a death that claimed to be logged, which no release does. It now writes the entry as 0.1.0 did.

## Still open

Until the first start, the data folder alone knows of the death. If it is lost or damaged, nothing can tell the job from a waiting one, so no fix is possible.
A repair that replaces a readable folder could be checked like a restore, but a refusal there would have no way on, and none was built.
`JobsTest.aDeadLetterThatWasNeverLoggedIsHandedOutAgainWithoutItsDataFolder` asserts what is left, which is a [stated limit](../../docs/faults.md).

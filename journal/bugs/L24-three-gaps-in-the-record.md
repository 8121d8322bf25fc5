# Three faults leave an erasure's record wrong

This bug is open.

## Found by

A review of the limits that the manual states.

## How it shows

1. A recovery loses a store's confirmations. `first_answered_at` is then dated by the later ones, so the report can say `late`.
2. A shard's last writes are lost, and the members that knew of them are put back or down. A certificate can say `nothing_found` before the `writes_lost` alert.
3. A row is planted just after its subject's sweep, and the node crashes within about 30 s. The row is removed with no lapse.

## Cause

1. The authority dates an answer by when it applies the last confirmation, and a node does not say when it first confirmed.
2. A copy serves and confirms once a majority of the members have given their marks.
3. A restart repeats the sweeps since the last checkpoint, and cannot tell the row from one that the first sweep had yet to flush.

## The rule that should end it

1. Call the date unknown, or have the nodes keep it. An erasure that really was open at the recovery must still count as late ([counsel-9](counsel-9-recovery-answers-a-partial-erasure.md)).
2. Withhold `nothing_found` until all members have answered.
3. Flush a sweep before confirming it.

## Test

1. `FirstDatesTest.confirmationsThatItHasLostDoNotPostdateTheFirstAnswer` is expected to fail. Only the nodes' progress at their starts tells of the lost confirmations, so a fix may have to add their dates to it.
2. This case has no test.
3. `JournaledEngineTest.aRowPlantedAfterASweepOutlivesARestartForAPatrolToRecord` is expected to fail. It used to assert the removal, as a limit.

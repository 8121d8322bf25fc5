# A sweep between attach's check and its first lock left rows to nobody

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

`attach` checked a new table and waited for its lock. A sweep anonymized a parent meanwhile. The child was stamped as nobody's, and showed
under a complete erasure.

## Cause

Sweeps stopped only when the table got its columns, and only after the agent's next survey.

## Fix

`SweepHold` notes every table whose rule changes, under a lock that each batch shares, and then checks the rows again. `SweepGate` has each
batch look for such a note inside its own transaction. A refusal takes the notes back.

## Cost

After any erasure, a new or changed table is read twice. Sweeps pause for any change of a rule.

## Test

`ErasuresDuringAnAttachTest.aSweepAfterTheFirstCheckIsMetByTheSecond`.

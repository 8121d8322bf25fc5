# A refused attach had already ended the trial

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

`plan` passed, and `attach` deleted the trial's record before it refused.

## Cause

The rows were checked only after the trial had been taken back.

## Fix

They are checked first, as if the added columns were missing.

## Cost

The attach that ends a trial reads the tables once more.

## Test

`StartingOverTest.anAttachThatIsRefusedLeavesTheTrialAsItWas`.

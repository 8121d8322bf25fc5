# A file's dialog counted subjects whom it would leave alone

## Found by

An independent tester of the console, in Chromium.

## How it showed

For a file of two subjects, one of them reopened, the dialog said two and one was erased.

## Cause

The preview did not apply the choice about reopened subjects.

## Fix

The preview marks them, and the button, the dialog and its rows leave them out. If the count was skipped, it says "up to".

## Test

`ConsoleAnswersTest.aFilesDialogCountsOnlyThoseWhomItErases`. `ConsoleTest.anOldExportLeavesAReturnedCustomerAlone` had expected the wrong count.

## Cost

None known.

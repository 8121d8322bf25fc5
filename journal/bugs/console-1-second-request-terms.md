# The console confirmed a ticket and due date that were not saved

## Found by

An independent tester of the console, in Chromium.

## How it showed

A second request for a held or erased subject, with another ticket and date, was confirmed in those terms. The first ones stayed.

## Cause

Asking again leads to the first request, as promised. The dialog only repeated the form.

## Fix

The dialog looks for an earlier request and gives its terms. If the answer has other terms all the same, the page says so until it is dismissed.
A file's dialog says that earlier requests keep theirs.

## Test

`ConsoleAnswersTest.aSecondRequestIsToldThatTheFirstTermsStay` and `soIsOneThatAnotherOvertakesWhileItsDialogIsOpen`.

## Cost

One more read before the dialog.

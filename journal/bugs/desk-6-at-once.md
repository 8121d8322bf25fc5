# Two dialogs said "at once" when it was not so

## Found by

An independent tester of the web console.

## How it showed

One lifted a hold under a grace period, and the other approved a held subject.

## Cause

Each knew of only one reason to wait.

## Fix

The lift takes [the authority's words](desk-1-lift-dialog-hides-request.md), and the approval goes by the batch's count of held subjects.

## Cost

The authority keeps the numbers of the held requests in memory.

## Test

`ConsoleBrakesTest.liftingAHoldUnderAGracePeriodDoesNotSayAtOnce`, `ConsoleBrakesTest.approvingAHeldSubjectNamesTheHold`

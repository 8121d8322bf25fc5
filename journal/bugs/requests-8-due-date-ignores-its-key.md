# A keyed change of a due date took effect twice

## Found by

An independent tester of requests, holds and files.

## How it showed

A repeat undid a later change once the request had started, and got 409 once it was complete.

## Cause

The route read the state first. It then named a position in place of the request, which gave the call another id, or refused without asking the call ledger.

## Fix

The change names what the path names. Refusals that depend on the state or the time are logged as objections, so the saved outcome comes first.

## Cost

Such a refusal takes one command.

## Test

`RepeatedCallsTest.aRepeatedChangeOfADueDateHasItsFirstOutcomeWhateverBecomesOfTheRequest`

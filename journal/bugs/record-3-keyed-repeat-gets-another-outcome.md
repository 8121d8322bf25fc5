# A keyed repeat got another outcome than its first sending

## Found by

An independent tester who checked a record of calls against every promise.

## How it showed

A retry went from 202 to 409, and a held erasure from 423 to 202.

## Cause

That of [requests-8](requests-8-due-date-ignores-its-key.md), in the routes that erase, approve, retry and delete newer rows. A purge or a recheck was also audited at each sending.

## Fix

Each takes its status from the saved outcome. The repeat of a 423 says what has become of the request since.

## Cost

A repeat's body still shows the present state, such as the stores that are pending now. A retry or a deletion of newer rows saves its outcome with one more command.

## Test

`RepeatedCallsTest.aRepeatedRetryHasItsFirstOutcome`, `RepeatedCallsTest.aRepeatedRequestThatWasHeldHasItsFirstStatusAndSaysWhatBecameOfIt`

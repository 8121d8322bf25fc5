# Cancelling a file ended another operator's request, and left no record of it

## Found by

An independent tester of requests, holds and files.

## How it showed

A wrong file named a held subject. Another operator filed the real request, and it went with the file.

## Cause

A subject had one waiting request, into which later ones were merged. The merge was audited only while the brakes kept the request.

## Fix

Each token's request is its own record, with its own batch and audit events. The first to start answers the others (`erasure_joined`), and a recovery keeps one for each token. A token's own repeat is still merged. It is now counted in every batch whose cancellation would end it, and audited if its ticket differs.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did. Sparing a subject takes one cancellation for each operator who asked, and `cancel` says so. A second operator's request counts against their own limit.

## What was rejected or went wrong

A record for every call was rejected. Running an interrupted file again would make a second batch, and cancelling that one would spare nobody.

## Test

`BrakesTest.cancellingOneOperatorsRequestLeavesAnothers`, `BrakesTest.aRepeatIsOnRecordInEveryBatchWhoseCancellationWouldEndIt`, `RecoveredBrakesTest.eachOperatorsRequestForOneSubjectIsKept`

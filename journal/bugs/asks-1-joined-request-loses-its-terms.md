# A request that another's erasure answered lost its ticket and due date

## Found by

An independent tester of the fixes to requests.

## How it showed

Its ticket listed nothing, an overdue request looked punctual, and no webhook message closed it.

## Cause

The fix of [requests-7](requests-7-cancellation-ends-anothers-request.md) only pointed its id at the erasure.

## Fix

The erasure is also indexed under that ticket, takes it if it has none, and takes the earliest due date. The endpoint gets `erasure.joined`.

## Cost

None.

## Test

`BatchRoutesTest.aRequestThatAnothersErasureAnswersKeepsItsTicketAndItsDueDate`

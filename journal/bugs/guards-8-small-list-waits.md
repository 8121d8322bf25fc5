# A page of one item waited behind exports

## Found by

An independent tester of guards and stress.

## How it showed

While one token ran 16 exports, its `GET /v1/erasures?limit=1` got 429 after 8 s.

## Cause

Every paged call waited as a large one.

## Fix

A call waits by the size that it declares, for memory and for a thread.

## Test

`AdmissionTest.aShortPageDoesNotWaitBehindItsTokensLongAnswers`. That class's long answer had declared one byte, and now declares
enough to stay a large call.

## Cost

None.

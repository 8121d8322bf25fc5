# links-6: a store node that is cut off calls a valid new token invalid

## Who found it

An independent tester of cut links and full disks.

## What was seen

For 21 s after its link to the authority was cut, the node answered a new token with 401.

## Cause

It took open streams as proof that it was in touch.

## Fix

That of requests-14: a node asks a majority before it calls a token invalid. The answer is now 421.

## Cost

None beyond that fix.

## Test

`TokenFollowerTest`.

# Later messages pushed out the console's warning of an unknown outcome

## Found by

An independent tester of the operator's tools, who was trying to break the fix of known-29.

## How it showed

A hold was placed while its node was down. After five stores were paused, the warning was gone, undismissed, and no hold was in force.

## Cause

The page kept five messages and dropped the oldest, lasting or not.

## Fix

The limit counts and drops only passing messages. A lasting one goes when it is dismissed, or when the same text comes again. The list scrolls.
The warning names its call, and the subject or name in the call's body.

## Test

`ConsoleAnswersTest.laterMessagesDoNotPushOutAnUnknownOutcome`.

## Cost

Undismissed messages can cover the right edge of the page.

## What failed

The fix of known-29 took away the message's timer, and overlooked the limit.

# A webhook was sent again under one id with a later timestamp

## Who found it

`WebhooksTest`, by chance, in a whole CI run.

## What was seen

After the leader was killed, the retry of an `erasure.acknowledged` was dated 4.8 s later than its first sending.

## Cause

The time is kept in the audit group. While that had no leader, the present stood in. That is from reading the code, since the run kept no log of it.

## Fix

Nothing stands in. A message that needs the time waits, and the others go on.

## Cost

Acknowledgements and completions are not posted while the audit group has no leader.

## Test

`WebhooksTest.messagesAreSignedAndRetriedUnderOneIdAcrossALeaderChange`, which is unchanged, and `WebhookDeliveryTest.onlyAMessageThatNeedsItsTimeWaitsForTheAuditLog`. The second was not run without the fix.

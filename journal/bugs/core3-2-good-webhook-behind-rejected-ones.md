# A good webhook message still waited behind rejected ones

## Found by

An independent tester who tried to break the [second fix](authority-3-rejected-messages.md).

## How it showed

An endpoint answered 404 for 200 subjects. A message in their midst, and the retry of one before them, were not sent in 60 s.

## Cause

Any 64 failures in a row made the endpoint count as down, and then it got one probe in 1 to 8 s. Both earlier fixes changed only which message that probe was.

## Fix

An endpoint that judges a message is up. Only silence, 429, 502, 503 and 504 count towards being down. Each rejected message still backs off by itself.

## Test

`WebhookDeliveryTest.norOneInTheirMidst`.

## Cost

An endpoint that rejects everything, as with a wrong secret, is sent each message and its retries, 16 at a time, where it used to be probed. One that answers 503 for many
subjects while it is up still counts as down.

## What failed

Nothing.

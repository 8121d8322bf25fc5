# A header turned a PUT into a DELETE, or a part of a value into all of it

## Found by

An independent tester of the core, as a lead that showed once.

## How it showed

A PUT with `X-HTTP-Method-Override: DELETE` got 200 and stored nothing. One with `Content-Range` stored the part as the whole value.

## Cause

Javalin obeys the first header, and nothing looked at the second.

## Fix

A call that needs a token gets 400 if it has either.

## Test

`HttpServerTest.aHeaderThatWouldChangeWhatACallMeansIsRefused`.

## Cost

None. The manual never offered either header.

## What failed

Nothing. The same tester suspected that a replaced one-copy queue node confirms acknowledgements with no barrier. That was not run: at worst the job is delivered again, which the manual allows.

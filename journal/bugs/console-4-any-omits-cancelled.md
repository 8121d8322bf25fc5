# The state "Any" left out cancelled requests

## Found by

An independent tester of the console, in Chromium.

## How it showed

A cancelled request was in neither the list nor its export, even when its ticket was searched for.

## Cause

With no state and no subject the API leaves them out, and "Any" sent no state.

## Fix

The API takes `state=any`, and the console sends it. The default is as before, because `erasures --csv` feeds `erase --file`, which refuses a cancelled request.

## Test

`ConsoleAnswersTest.aCancelledRequestIsInTheListOfAnyState`.

## Cost

Cancelled requests are listed with the held ones, ahead of the erasures.

# libs-8: an export that is silent for 20 s never ends

## Who found it

An independent tester of the libraries for services.

## What was seen

Three services took 6 s each, and a library with a timeout of 50 s gave `Unavailable`.

## Cause

Every call gave up on a silent node after 3 s and then 20 s, and each new export began again.

## Fix

An export may be silent for its whole timeout. A quick call goes first, so that a node which hangs is tried last.

## Cost

One more call for each export.

## Test

The case "an export may be silent for as long as its timeout" of `sdk/client-cases.json`, which both libraries run.

# A due date of 1970-01-01T00:00:00Z became the default

## Who found it

An independent tester of requests.

## What was seen

`erase --due 1970-01-01T00:00:00Z` warned that the date had passed, and set one 30 days ahead.

## Cause

Over gRPC, 0 stands for no date.

## Fix

The Java client refuses that instant, as the authority does every earlier one.

## Cost

None.

## Test

`CenotaphTest.aDueDateAtTheEpochIsNotTakenForNone`

# A corrected list erased a customer who had returned since its first run

## Who found it

An independent tester of the fixes suspected it from the code. The test below then showed it.

## What was seen

`erase twice typo-l --yes --include-reopened --ticket DSR-3` ran, and `twice` was reopened. The same command with the typo corrected erased `twice` again.

## Cause

The fix of [open-12](open-12-rerun-erases-returned-customer.md) named a request by a hash of its ticket and its subjects, so any edit made it a new request.

## Fix

A ticket alone names its request. The subjects name it only when there is no ticket.

## Cost

A program that gives every request the same ticket no longer erases someone who returned after its first use. It exits with 4, and is told to give a new ticket.

## What failed

An edited list with no ticket still counts as a new request. Nothing tells it from a second request by the same customer, which is what `--include-reopened` is for.

## Test

`CenotaphTest.soDoesACorrectedListUnderTheSameTicket`

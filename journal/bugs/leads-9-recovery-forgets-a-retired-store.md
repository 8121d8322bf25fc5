# A recovery forgot a retired weaker store

## Found by

An independent tester who followed up a review of the design.

## How it showed

Settled erasures became complete, and certificates no longer named the store.

## Cause

The hubs' list had only the stores in service.

## Fix

From level 5 the list has the retired ones too, each with the position of its retirement. A recovery registers them, and retires them at that position.

## Cost

The hubs' directives grow by one entry for each retired store.

## What failed

An earlier version retired the store before the fences were added, and did not keep the position. Its system test expected an earlier erasure to be complete, which a retired weaker store now rules out.

## Test

`SurvivingHostingTest.aStoreThatCameAndWentIsRetiredWhereItWas` and `aReopeningWaitsForACallToAForgottenStoreThatWasRetired`.

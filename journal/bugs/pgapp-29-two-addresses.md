# An order with different billing and shipping addresses got `CE005`

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

The links were those that `discover` drafts.

## Cause

A row needed a referrer by each link.

## Fix

One by any link will do, at the commit and in the back-fill. `CE004` goes by all those links too, or Bob could take Ann's hidden
address by the other one. The model of the random tests had the old rule, and was changed.

## Cost

None.

## Test

`OrdinaryAppsTest.anAddressNeedsAReferrerByOneLinkOnly`

# open-24: an upgrade overlooks an empty node, and a forgotten `since_level`

## Who found it

A reviewer of the design, by reading.

## What was seen

A spare node that held no copy was not listed by `upgrade`. The level could rise while it ran the old release, and it would then be refused.

## Cause

The list of nodes was made from copies.

## Fix

Every process that has called lately is listed. A test also fails for any field of a command that 0.4.0 lacks and that has no `since_level`. CI now upgrades a real cluster of 0.4.0.

## Cost

None. An empty node that is down is still not listed. At its next start it is told to install the new release.

## Test

`UpgradeStatusTest`, `CommandFieldsTest` and `ReleasedUpgradeCheck`.

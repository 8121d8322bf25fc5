# quorum-4: `init` put two authority nodes on one host for nothing

## Found by

An independent tester of deployments.

## How it showed

With five hosts in the zones a, a, a, a and b, one host got two nodes and another none. Zone a still had a majority.

## Cause

Zones always counted for more than hosts.

## Fix

Nodes share a host only if that keeps every zone below a majority, or if there are too few hosts. Existing clusters keep their places.

## Cost

None.

## Test

`HostChooserTest.authorityNodesShareNoHostIfAZoneHasAMajorityAnyway`.

# oath-4: the operator's tools hid that a missing archive stopped every acknowledgement

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

`erase` said first that the cluster did not answer, and the cluster reported no trouble.

## Cause

The fix of [open-3](open-3-total-loss-undoes-erasures.md) made this an outage, but health did not look at the archives. The command took every 503 for silence.

## Fix

Health reports `archive_out`, and the command gives the reason alone. The certificate that the tester also saw is [senate-4](senate-4-certificate-of-an-unarchived-erasure.md).

## Cost

None.

## Test

`ClusterHealthTest.stalledArchivesAreAnOutage`, and on a cluster `TotalLossTest`.

The first was seen to fail without the new trouble. The second, which also covers the way from a stalled archive to that trouble, was not run without the fix.

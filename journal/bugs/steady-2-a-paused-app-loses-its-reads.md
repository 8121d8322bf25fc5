# steady-2: an app that paused for two seconds lost all its reads of an only copy

## Who found it

CI, in one run of `OverloadTest.aThousandFullPagesAtOnce` at a load average of about 200.

## What was seen

Some of the thousand reads were served, and all the others failed with `UNAVAILABLE`, though the node was up. None got `RESOURCE_EXHAUSTED`.

## Cause

A node that is short of room cuts off a connection that moves less than 64 KiB in two seconds. A starved or collecting JVM can pause that long. The Java client took the lost connection for a dead node, and since an only copy has no heir, it failed every open read at once.

The run's logs were not kept. With the client's network thread held for five seconds, the same test gave the same result on a real cluster: 2 served and 998 `UNAVAILABLE`. With the fix, 234 were served and 766 got `RESOURCE_EXHAUSTED`.

## Fix

The client repeats a read, take or ack when it loses a connection on which the node had answered. If the node is dead, the new connection is refused, and the call fails as promptly as before.

## Cost

An app that keeps stalling asks again until its deadline, and is cut off again.

## Test

`ReadsAndBlobsTest.aReadIsRepeatedWhenAnOnlyCopyHasCutItsCallerOffAsStalled` was seen to fail without the fix.

# A short loss of the directory skips a vendor

This bug is open.

## Found by

A review of the limits that the manual states.

## How it shows

The directory loses what it stored since its last mark, and no hub sees it fail twice. That takes a failover of under about 2 s, or a time with no hub. Its "no address" is then believed, and the vendor is not asked to erase the person.

## Cause

`Pulse` notices a loss only if the count in the mark goes back, and the count rises every 5 s. The fix of [hunches-10](hunches-10-restored-directory-skips-the-vendor.md) covers only an outage that a hub sees.

## The rule that should end it

Doubt "no address" after any restart or failover of the directory, and after any time in which no hub watched it.

## Test

`PulseTest.aLossSinceTheLastMarkIsDoubtedAfterATimeWithNoHub` is expected to fail. It shows that the loss raises no doubt, and runs no vendor.

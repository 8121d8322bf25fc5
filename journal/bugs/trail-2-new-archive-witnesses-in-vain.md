# trail-2: an archive that was set while the only store was down witnessed an erasure in vain

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

The only store died, and the authority nodes' whole folders were copied. An archive was set, and Ann's erasure got 202. With the copies put back, the store served her.

## Cause

The old folders name no archive, so nothing read it at their start. Only the store could have exposed them, and it had seen no command since. It is the twin of [tally-1](tally-1-later-stores-witness-in-vain.md).

## Fix

A member records its archive setting in its data folder. When it starts with another archive, it commits a command that changes nothing, and that archive counts only once the store nodes have witnessed this command.
A new or recovered disk has had no other setting, so its archive counts at once.

## Cost

An archive that is set or moved while most store nodes are down confirms nothing until they return. `archive status` says so.

A disk of 0.4.0 has no record either. So a folder from before an archive that is set in the very restart which upgrades the node is not covered.

## Test

`ArchiveDebutTest` and `WitnessesTest.aNewArchiveWaitsUntilHalfOfThemHoldANewMark` test new code, so neither could be run without the fix. The tester's script showed the bug before it, and passes now.

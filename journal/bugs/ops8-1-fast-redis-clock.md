# A fast Redis clock that was corrected revived an ended lease (narrowed)

## Found by

An independent tester of the operator's tools and Redis.

## How it showed

Redis's clock was 45 s fast. Its agent died, Ann's erasure was acknowledged, and the clock was corrected. When the true time reached the old lease, an app that had made no call yet read her row and wrote another. That app's clock was right throughout.

## Cause

The app began its reckoning at its own time of day, and compared it with a lease that was dated by the server's. A fast server's lease lay in the app's future.

## Fix

With each lease the agent saves how far the server's clock is ahead of its own. An app adds any lead that its reckoning does not yet include.

Still open, under known-12: an agent whose clock is just as fast, as on the server's own machine, sees no lead. `ClockTest.orIfTheAgentWasJustAsFast` is expected to fail.

## Test

`ClockTest.orAfterAServerThatWasFastAtTheRenewalIsCorrected`, and the tester's script with a real server on a shifted clock.

## Cost

One more field in the lease. If the agent's clock is seconds slow, an app's first call waits for a renewal.

## What failed

The first version added the lead only at an app's first call, and another tester broke it with an app that had called before (brk10-1, `evenForAnAppThatCalledBeforeTheServerWasFast`).

The first tester proposed that a new app trust only a lease that begins after its first call. That would also close known-12's case of an app that starts after both clocks went back. It was rejected on paper: every app would wait at its start, and one that starts while the authority is down would get nothing from the lease.

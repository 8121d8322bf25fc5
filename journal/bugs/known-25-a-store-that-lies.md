# A store node that lies is believed in three places

**Open.**

## Found by

This journal, in `witnesses.md`, `tokens.md` and `measurements/sizing.md`.

## How it showed

With a store node's token, a made-up mark stops all erasures until a recovery. After a recovery, a made-up revocation ends anyone's token. A relay that hides a fence
has its neighbours admit a stale write. Each needs a store's token or process in hostile hands; no fault of an honest node does it.

## Cause

Stores are the witnesses for a history that the authority may have lost, and nothing shows that the authority ever said what they repeat. A relay's answer is not signed.

## Fix

None. The designs below were thought through, and none was built.

## Test

These are expected to fail: `WitnessesTest.aMarkThatNoAuthorityIssuedStopsNoErasure`, `TokensTest.afterARecoveryAStoreCannotMakeUpARevocation` and
`RelayRouteTest.aRelayThatHidesAFenceLetsNoStaleWriteIn`.

## Cost

None.

## What failed

- A MAC on marks and revocations, with a key in the replicated state. Wiped disks lack that key, so the true marks would look made up just when they matter, and a rollback would pass unnoticed. That is worse than the bug.
- The key in the authority nodes' configuration. That can work, but existing clusters have no such secret, and marks from before an upgrade or `init --new-keys` must still be believed, which a liar can claim.
- Believing only several stores. A hold that one store witnessed would then be lost unnoticed.
- A relay would have to carry a fresh nonce of each neighbour to a majority, and bring back their signatures, in every round. That is a new barrier protocol.

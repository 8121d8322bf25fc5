# A takeover on a full machine stalled writes for many seconds

[The runs](../measurements/rounds-under-faults.md) show it three times. A killed primary stalled writes for 16 s when its store was offered more than it could take, and for 31 s on a busy host. Writes failed in both runs. Clean restarts at 200,000 writes a second stalled them for up to 10.6 s. No run lost a confirmed write.

**The rebuilt write path made it worse.** A shortened `machine-loss.json` killed one primary and paused another, on the two commits in turn. The host was busy in all six runs.

| Commit | Stall after the kill, s | After the pause, s | Failed writes |
|---|---|---|---|
| `b1bfc663`, before | 18.5, 5.7, 3.3 | 15.8, 3.7, 3.1 | 0, 0, 0 |
| `3bf713f5`, after | 14.8, 27.9, 26.8 | 12.3, 13.0, 11.8 | 0, 434, 54 |

## Cause

The takeover itself took up to 3 s. The client took the shard's slow spell for an overload and turned writes away. Each retry then lost its place to newer writes, and the client's limit left the shard idle.

## Fix

Only the client sheds, and only what is above its usual rate. [The journal](../peak-takeovers.md) has the timeline, the options and the runs.

## Tests

`CongestionTest.everyWriteRidesOutANewPrimaryThatIsSlowAtFirst` and `OverloadedGateTest.norDoesAStoreThatIsSlowForSomeSeconds` model the slow spell. `testing/bench/quick` now fails if a write does.

## Still open

[The writes that are let in](../overload.md) now have a short queue. Reads and sweeps still wait behind the gate's backlog of half a second, which `OverloadedGateTest` expects to fail.
A smaller backlog would hold writes up at every flush of an engine. A machine that stays well below the offered rate still fails writes, as it must.

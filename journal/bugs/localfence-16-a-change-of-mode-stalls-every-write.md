# A change of mode stalls every write

Found by an independent tester of the services' libraries. On MySQL, `store fence` beside one open transaction stalled other writes for 16 of 20 s, and erasures got 503.

**Cause.** Every write shared the epoch's lock, the hub queued for it twice a second, and set no guard meanwhile.

**Fix.** [A service's waits](../service-waits.md): only writes that go by the guards lock the epoch, and a process stops doing so within a second of the order. The hub tries every five seconds, and sets guards in between.

**Test.** `WaitsTest.aWriteThatTheGateHasPassedHoldsUpNoChangeOfMode`, `sdk/fence-cases.json`, "an epoch that the hubs have left", and `LocalFenceTest.guardsGoOnWhileTheEpochWaitsAndOneThatIsAheadEndsTheLocalFence`.

**Cost.** One stall of up to 2 s remains on the way to `gate`.

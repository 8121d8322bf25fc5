# clocks-4: one wrong clock prolonged a grace period

**Found by** an independent tester who recorded a history of the core.

**How it showed.** With a leader whose clock was a day slow, no request started after its grace period. With one member down and another a year fast, a request was given a start in the next year, for good.

**Cause.** `Clocks.reached` asked nobody until the leader's own clock had reached the time. `Clocks.span` took the later of two readings, however far apart.

**Fix.** Any majority's clocks end a period. If the clocks that answer leave more than ten minutes of doubt, the call gets 503, which names both times.

**Test.** `BrakeClocksTest.aLeaderWhoseClockIsSlowLengthensNoGracePeriod` and `twoClocksThatAreFarApartDateNoGracePeriod`.

**Cost.** While any period runs, the leader asks the members for the time four times a second. With brakes, one member down and another's clock wrong, erasures get 503.

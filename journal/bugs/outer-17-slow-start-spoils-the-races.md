# One slow sweep could spoil all of `check-service`'s races

Found by the developer of the hubs, by reading, as a wrong guess at why the races had become slow. That had [another cause](open-26-refusals-that-no-hub-sees.md).

**Cause.** The [fix for distant services](wires-7-check-misses-a-distant-race.md) moves the writers' delay in steps that scale with the quickest sweep so far. A large first step could never be undone by the later small ones. The writers then always came late, and no race was close.

**Fix.** The delay is a share of the quickest sweep.

**Test.** `RaceTimingTest.aSlowFirstSweepDoesNotKeepTheWritersLate`.

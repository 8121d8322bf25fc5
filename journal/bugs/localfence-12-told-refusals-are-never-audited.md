# Told refusals are never audited

Found by an independent tester of the services' libraries. A Spring service was killed under a backlog of stale jobs. Of 50 refusals that callers had heard, 6 were audited.

**Cause.** The refusal waited a second for a second connection, and was then told with its event only in memory.

**Fix.** [A service's waits](../service-waits.md): "refused" is told only once a hub or the database has the event, in all three libraries.

**Test.** `WaitsTest.aRefusalIsDurableBeforeItIsToldAndTakesNoSecondConnection`, and `sdk/fence-cases.json`, "a refusal that cannot be saved is not told".

**Cost.** A Java refusal calls a hub if one is up.

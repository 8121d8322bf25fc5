# Stale jobs starve other subjects

Found by an independent tester of the services' libraries. Beside 150 workers with an erased subject's jobs, another subject's writes took 12 s.

**Cause.** Each refusal held a pooled connection for a second, while the saver queued for one behind the callers.

**Fix.** [A service's waits](../service-waits.md): the library takes no second connection.

**Test.** `WaitsTest.aRefusalIsDurableBeforeItIsToldAndTakesNoSecondConnection`, with a pool of one.

**Cost.** See localfence-12.

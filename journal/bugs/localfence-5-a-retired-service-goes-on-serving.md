# A retired service goes on serving

Found by an independent tester of the services' libraries. A retired service with a local fence showed an erased row, and took a stale write.

**Cause.** Retiring ended the wait for its guards, but told neither its database nor its processes.

**Fix.** Retiring first orders the gate, and gives the hubs three seconds to save that. A process also asks a hub every second, and a 404 ends its trust. One that can reach no hub, and whose database no hub reaches, cannot be told.

**Test.** `sdk/fence-cases.json`, "a retired store is not trusted", and `LocalFenceTest.nothingCallsAnErasureAcknowledgedBeforeItsGuardIsSet`.

**Cost.** Retiring a service that is down takes three seconds longer.

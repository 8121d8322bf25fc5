# One returning customer stops a local fence

Found by an independent tester of the services' libraries. In an outage, retries of one reopened customer's first write made 19 of another's 30 fail.

**Cause.** Each held a connection and her guard while it asked the gate for 30 s.

**Fix.** [A service's waits](../service-waits.md): it asks for five seconds, and then such writes fail at once until a hub is heard.

**Test.** `WaitsTest.aReturningCustomerWaitsForHubsThatAreDownOnlyOnce`.

**Cost.** Such a write can fail during a slow takeover.

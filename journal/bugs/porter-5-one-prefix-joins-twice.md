# One prefix or service could join twice

Found by the developer of the hubs, from a lead, by reading. `store add` took `localhost` and `127.0.0.1` for two servers, so an export would have each object twice.

**Cause.** It compared addresses as text.

**Fix.** It ignores the host's case and a default port, and knows the names of the loopback address. Two DNS names still count as two servers, since they may be virtual hosts.

**Cost.** None.

**Test.** `BucketsTest.mistakesGetClearErrors`.

# `check-service` passed an export that needs no token

Found by an independent tester of `check-service`. The service earned `fenced`.

**Cause.** Only the three required calls were tried.

**Fix.** The optional ones must answer 401, or be absent.

**Cost.** None.

**Test.** `ServiceCheckTest`.

# journeys-3: a moved copy's lease delays each restart

**Found by** an independent tester of whole journeys.

**How it showed.** A store with a lease of 40 s was rebalanced, and two members were later restarted in turn. An erasure got 503 for up to 41 s.

**Cause.** `NodeLedger.longestLeasesMs` keeps every copy's name for good. A member that starts waits for each to report, and one that has moved away never does.

**Still open.** Once a copy has left service for longer than any lease, its lease should be recorded as ended. No fix was tried, and it has no test.

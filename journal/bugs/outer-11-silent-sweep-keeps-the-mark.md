# A sweep whose connection fell silent kept the mark locked

Suspected by an independent tester of the libraries. Nothing limited an idle transaction, so the service's erasures would stop until TCP gave up.

**Fix.** The libraries have PostgreSQL and MySQL end a sweep that is idle for 30 s.

**Cost.** A `delete` that pauses that long fails. The hub gives up after 10 s in any case.

**Test.** `test_the_server_ends_a_sweep_that_falls_silent` reads the setting from both servers. No test cuts a connection, or covers TypeScript.

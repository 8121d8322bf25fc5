# runbook-2: a replica with `nodes` locked out the apps of 0.5.0

**Found by** an independent tester of the operator's tools.

**How it showed.** A topology gave a replica `nodes`, as 0.6.0's changelog advised. The Java client of 0.5.0 could then not read `app.json`, and wrote to no store.

**Cause.** `StoreSpec` wrote the number into a field that 0.5.0 checks and rejects for a replica.

**What was done.** Nothing was changed. Release 0.7.0 supports the libraries of 0.6.0, which read that field. The tester's script passes with 0.6.0's client against 0.7.0, and an app on 0.5.0 must upgrade its client.

**Test.** `testing/compatibility/run` runs the last release's apps on this release's files. Its topology has no such replica.

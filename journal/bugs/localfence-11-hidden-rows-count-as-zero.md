# Hidden rows count as zero

Found by an independent tester of the services' libraries. An erasure was complete while the row lay behind row-level security, or in a MariaDB table's history.

**Cause.** The check of tables asked only whether `count` had read each.

**Fix.** `count` runs with `row_security` off, so a filtered one fails, and the table is reported as unlisted. A versioned table is unread unless a statement reads it `FOR SYSTEM_TIME ALL`. Refusing every table with a policy was rejected, since a `SECURITY DEFINER` function counts it rightly.

**Test.** `sdk/fence-cases.json`, "rows that row-level security hides" and the next case.

**Cost.** A service whose policies show the hubs' calls every row must now say so in `count`.

# A table that `count` only joins passes as counted

Found by a reader of the manual's limits (L16). **It is open.** A service's `count` joins `addresses` to `orders`, and its `delete` leaves `addresses` out. Once the orders are gone the count is zero, and the erasure is complete with the address still there.

**Cause.** The check of tables knows which tables `count` has read, and not whose rows it has counted.

**What was considered.** The check could require that `delete` writes every such table, but the library cannot learn that safely.

- Running `delete` inside the check deletes under a pause or a hold. For an invented subject it fails wherever ids are numbers or UUIDs.
- Overhearing real sweeps misses a `delete` that stops at its limit, that first selects the rows, or that relies on a cascade or a trigger. Each would keep a correct service's erasures partial, with no honest list to put the table in.

A fix needs the service to declare how each table belongs to a subject, which is a new interface.

**Test.** `OpenBugsTest.aTableThatCountOnlyJoinsIsNotAccountedFor`, expected to fail.

# A reloaded dump is never noticed

Found by an independent tester of the services' libraries. A dump was loaded table by table while erasures arrived. An erased subject had no guard afterwards, and new processes were vouched for.

**Cause.** A hub's call fell between the guards' table and the mark's, and wrote its own `guarded` over the old guards.

**Fix.** Each call names the `guarded` that it expects, and fails otherwise. The hub then takes the store anew, and goes on from what the database shows.

**Test.** `sdk/fence-cases.json`, "guarded moves only from where the hub has left it", the end of the failover test in `LocalFenceTest`, and `GUARDED_FROM_ANYWHERE` in the model.

**Cost.** One more field.

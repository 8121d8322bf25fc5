# Handing in blinds the watcher

Found by an independent tester of the services' libraries. With a frozen hub, a restore into a running server showed an erased row for 10 s.

**Cause.** One thread watched the database and called the hubs.

**Fix.** The watcher waits only for its database. Each read and write also checks that `guarded` has not fallen, which ends L19.

**Test.** `sdk/fence-cases.json`, "the first read after a restore" and the next case, and `READ_IGNORES_GUARDED` in the model.

**Cost.** One more row is read with each guard.

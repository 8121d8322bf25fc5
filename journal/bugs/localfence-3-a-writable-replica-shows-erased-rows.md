# A writable replica shows erased rows

Found by an independent tester of the services' libraries. A process on a MySQL replica with default settings said `local`, and showed a row 15 s after its erasure was complete.

**Cause.** A replica was known only by `read_only` or recovery, and a hub vouched once for any database that had caught up.

**Fix.** [The known server](../known-server.md) is the only one that a process trusts.

**Test.** `sdk/fence-cases.json`, "only the server that the hubs name is trusted" and "another server takes no guard", and `VOUCHES_FOR_ANY_SERVER` in the model.

**Cost.** One call to a hub each second, for each process.

# A deposed primary shows erased rows

Found by an independent tester of the services' libraries. After a standby was promoted, a process that still had the old primary showed erased rows for good.

**Cause.** Trust was asked for once, and the new server's guards acknowledged the erasure.

**Fix.** Only the guards of [the known server](../known-server.md) count, until an operator says that it is out of use.

**Test.** `LocalFenceTest.afterAFailoverAcknowledgementsWaitUntilTheOldServerIsDeclaredStopped`, and `FOLLOWS_A_FAILOVER` in the model.

**Cost.** After a failover, acknowledgements wait for one command.

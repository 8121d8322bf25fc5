# Hubs took services from each other after a change of the CA

Found by an independent tester of deployments. Each took the other for dead.

**Cause.** `Peers` trusted the CA of the process's start.

**Fix.** It uses `Trust.live`. No other client in a node read that CA.

**Cost.** None.

**Test.** `CaChangeTest.aNodesOwnClientTrustsAPeerUnderTheNewCa`.

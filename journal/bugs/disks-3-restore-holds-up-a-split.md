# A replica's restore held up splits and drains for a week

An independent tester of deployments saw this once. A replica that is restored while its primary is down sets its rows aside. It kept that backup after the primary had shown that it has them.
A split's cleaning and a move's deletion both wait for such a backup, and nothing said why the split stood still.

The replica now deletes the backup on that proof, which is the one that a restore accepts from a running primary. A cleaning that waits for any other such backup names it in the log.
A crash just after the proof still leaves it until it expires.

The test is `RepairTest.aReplicaThatIsRestoredWhileItsPrimaryIsDownFollowsOnceThatHasItsRows`.

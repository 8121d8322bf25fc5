# A repair ignored the newest writes in another copy's log

A developer of the stores listed it as a lead, and a test of three nodes showed it. One copy was destroyed, one was behind, and the third had the newest writes in a log that no longer continued its data.
`accept-loss` sent the operator to the copy that was behind. The third was then rebuilt, and its log was deleted.

A copy offered only what it could roll forward by itself. A repair now also asks each copy where its last sound frame ends, and sends the operator to the one that goes furthest.
That copy fetches the best rows from the others, and adds its own log to them. A node of 0.4.0 does not report such a log.

The test is `StoppedShardTest.aSurvivorKeepsTheWritesBehindItsDamageAndFetchesThoseBefore`. It was seen to fail without the fix.

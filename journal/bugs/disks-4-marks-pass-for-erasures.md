# A crashed replica could not be restored while its primary was down

A developer found this by reading, and did not run it on real processes. Such a restore applies the received frames before it sets the rows aside, and first checks that the node has the fences
of all that it has swept. It took the marks in the progress, which lie above 2^60, for erasures. So it refused, and advised moving the data away. The scripted tests had no marks.

`RollForward.tombstonesFor` now makes that check for every roll-forward, without the marks. It costs nothing.
The test is `LogRemainsTest.theLogIsAddedOnlyWithTheFencesOfAllThatTheSourceHasSwept`.

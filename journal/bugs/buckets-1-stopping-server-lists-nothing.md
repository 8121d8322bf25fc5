# A stopping server settled erasures with nothing deleted

Found by an independent tester of buckets. SeaweedFS answered listings of versions with 200 and no keys while it stopped.

**Cause.** One empty listing counted as zero.

**Fix.** A zero needs both kinds of listing, a look at the folder, and then `HeadBucket`. A marker object was considered, but a counted bucket would need the right to put objects.

**Cost.** A sweep and a count each take about three times the requests.

**Test.** `ConditionProbeTest.theEmptyListingsOfAServerThatIsStoppingAreNoCountOfZero`.

# A list ended early if its second page went to a hub of 0.4.0

Found by an independent tester of upgrades. [An earlier fix](buckets-3-cursor-lists-other-subjects.md) had changed the cursor. The old hub passed it to SeaweedFS, which took it for a key and listed nothing. Exports' cursors had the same fault.

**Fix.** A token that is a key already names its folder, so it is the cursor again. Only an opaque token gets a label, which its server should refuse. That is untested, like all of AWS.

**Cost.** On SeaweedFS, two more requests for each later page. In a versioned bucket there, an old hub repeats the last name of a new hub's page. The server's own token would avoid that, but could omit names, since the two hubs list in different orders.

**Test.** `BucketTest.aHubOfTheEarlierReleaseCanPassACursorToTheServer`.

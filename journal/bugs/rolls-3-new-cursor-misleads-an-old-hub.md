# A list ended early if its second page went to a hub of 0.4.0

Found by an independent tester of upgrades. [An earlier fix](buckets-3-cursor-lists-other-subjects.md) had changed the cursor. The old hub passed it to SeaweedFS, which took it for a key and listed nothing. Exports' cursors had the same fault.

**Fix.** A token that is a key already names its folder, so it is the cursor again. Only an opaque token gets a label, which its server should refuse. That is untested, like all of AWS.

In a versioned bucket on SeaweedFS, an old hub then repeated the last name, because the server compares the cursor with `NAME.versions`. A page now ends where one text lies after all such folders and before the next key, and that text is the cursor.

**Cost.** On SeaweedFS, two more requests for each later page. A page may run past its limit, to 4,000 names, while its names begin with an earlier one.

**Test.** `BucketListingTest.aHubOfTheEarlierReleaseCanPassACursorToTheServer`, and `suchAHubRepeatsNoNameOfAVersionedBucket`, which was the expected failure.

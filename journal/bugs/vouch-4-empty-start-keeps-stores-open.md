# An empty start kept the stores open after a total loss

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

Every node started on an empty disk before the operator ran `restore`. Erased Ann was then served before any `hold confirm`.

## Cause

The empty authority gave the wiped nodes marks, so the recovery took them for survivors.

## Fix

A mark does not count if it is from a disk that was founded at another time than the recovered state. That needs the empty authority's disks to be among the sources.

## Cost

None.

## Test

`LostFactsTest.marksFromAnAuthorityThatWasStartedEmptyDoNotKeepThemOpen`.

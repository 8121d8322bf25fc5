# An empty start kept the stores open after a total loss

## Found by

An independent tester of the fixes to witnesses and recoveries.

## How it showed

Every node started on an empty disk before the operator ran `restore`. Erased Ann was then served before any `hold confirm`.

## Cause

The empty authority gave the wiped nodes marks, so the recovery took them for survivors.

## Fix

A mark does not count if it is from a disk that was founded at another time than the recovered state. At first that needed the empty authority's disks among the sources, so a second wipe brought the bug back. Each mark now names its issuer's founding.

## Cost

A mark grows by 7 bytes.

## Test

`LostFactsTest.marksFromAnAuthorityThatWasStartedEmptyDoNotKeepThemOpen` and `norIfItsDisksHaveBeenWipedAgain`.

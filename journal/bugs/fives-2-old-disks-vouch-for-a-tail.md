# Old disks vouched for a discarded erasure

## Found by

An independent tester of five members and recoveries.

## How it showed

A cut-off leader logged Bob's erasure and answered 503. The others confirmed a hold on him, and their disks were then put back. `recover` erased Bob without asking.

## Cause

A lone tail was trusted once a majority of the disks was present, since one of them would show a later leader's term. A disk that was put back does not.

## Fix

The disks do not vouch for a tail if a store node has a mark that all of them lack.

## Cost

A recovery from old disks may ask about an erasure that was in fact committed.

## Test

`DoubtsTest.disksThatWerePutBackDoNotVouchForIt`.

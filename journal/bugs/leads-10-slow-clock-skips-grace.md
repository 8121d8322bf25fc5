# One slow clock skipped the grace period

## Found by

An independent tester who ran leads that had only been read.

## How it showed

A node that was an hour slow took a request, which was erased after 0.2 s.

## Cause

The period began at that one node's time.

## Fix

The node asks the others for their time, and logs the span in which the median must lie. A grace period begins at its late end, also when a hold is lifted or expires. With no brakes an erasure skips the question and says so, and the state sends it back if there are brakes after all.

## Cost

It applies from feature level 5, so that a log of 0.4.0 replays as it did. Under the brakes an erasure takes one more round trip. If one of three nodes is silent and the other two disagree, it takes up to 2 s more, and the later time applies.

## What was rejected or went wrong

Taking the latest of a majority's clocks was rejected, because one fast clock would then lengthen most grace periods.

## Test

`BrakeClocksTest`

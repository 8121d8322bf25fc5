# A new Erase replayed an old call

## Found by

An independent tester of the web console.

## How it showed

After a lost answer and a cancellation, a new preview and Erase led to the cancelled request.

## Cause

The tab kept an unanswered call's key for any later call with the same body.

## Fix

The key belongs to one preview. A repeat from that preview which finds its request cancelled says so.

## Cost

None.

## Test

`ConsoleBrakesTest.aNewPreviewMakesANewRequestAfterALostAnswer`

# The console could not show or approve a token that awaited approval

## Found by

An independent tester of the web console.

## How it showed

The token was Active, and its approvals were refused with no way on.

## Cause

The page ignored `counts_as`.

## Fix

It shows that and offers Approve. The refusal names the page and the command.

## Cost

None.

## Test

`ConsoleBrakesTest.aTokenThatAwaitsApprovalIsShownAndApproved`

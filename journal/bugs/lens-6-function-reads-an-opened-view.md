# The guard on views missed a read through a function

## Found by

An independent tester of the fixes, before their release.

## How it showed

An app with no right to a view called an ordinary role's `SECURITY DEFINER` function. Once the view's owner had `BYPASSRLS`, that gave a kept row.

## Cause

The guard asked whether the view was open to the session's own role.

## Fix

It asks whether the view is open to any role that row-level security binds.

## Cost

None.

## Test

`ViewsTest.soIsOneThatAFunctionReadsForTheApp`, which failed without the fix

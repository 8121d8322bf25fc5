# With a store that offers no export, every export blamed the cluster

## Found by

An independent tester of the console and the weaker stores.

## How it showed

`export` exited with 5, and said that asking again was safe. It did not name `--without`. The console could export nobody.

## Cause

Every failure of a store became a 503, though this one lasts.

## Fix

A hub now gives that case a status of its own. The export answers 409 with the reason `no_export`, and names `--without`. The console asks whether to leave the store out.

## Cost

The command exits with 4, and no longer with 5. A hub of 0.4.0 still causes the 503.

## Test

`ConsoleWeakerStoresTest.anExportLeavesTheStoreOutOnceTheOperatorAgrees`, which failed without the console's part of the fix. Two older tests now expect the new status.

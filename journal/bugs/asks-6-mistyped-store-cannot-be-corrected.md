# asks-6: `init` will not let a store that never ran be corrected

## Who found it

An independent tester of recent fixes.

## What was seen

A store with the wrong kind was taken out and listed again with the right one. `init` refused, and gave no way to keep the name.

## Cause

The fix of [deploy-5](deploy-5-init-forgets-a-store.md) remembers every store, and cannot know whether one has run.

## Fix

The refusal says how to make `init` forget it.

## Cost

None.

## Test

`GrowthTest.aStoreThatOneInitLeftOutComesBackAsItWas`.

# An archive stopped for good after a total loss

## Found by

An independent tester of backups and recovery.

## How it showed

The node blamed erasures that the recovery had not followed, though its archive did not hold them.

## Cause

A shipment carried the node's present head, which could be beyond its commands.

## Fix

The head is read before the commands, and is recorded only after they have been shipped.

## Cost

One more small record and sync in each second that has an erasure.

## Test

`ShipperTest.noShipmentNamesAHeadBeyondItsCommands`.

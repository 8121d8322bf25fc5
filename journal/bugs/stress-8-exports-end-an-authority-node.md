# stress-8: four exports end an authority node

## Who found it

An independent tester of heavy but legal use.

## What was seen

A node with 256 MiB ran out of heap under four exports over twenty services.

## Cause

An export first probed all stores at once for one row, and kept the answers. A service ignores that limit, so each probe held a whole page.

## Fix

Hosted stores are probed one at a time, and no answer is kept.

## Cost

An export over many services takes up to twice as long.

## What failed

Probing with a count would be quicker, but would no longer find a service with no export while the answer can still name it.

## Test

`WeakerServicesTest.anExportAsksForOneServicesPageAtATime`.

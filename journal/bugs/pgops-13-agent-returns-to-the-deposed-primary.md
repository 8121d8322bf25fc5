# A restarted agent went back to the deposed primary

## Found by

An independent tester of the PostgreSQL connector, who worked as its administrator.

## How it showed

Erasures completed on the old primary, while the promoted one kept the rows and stayed closed.

## Cause

The driver takes the URL's first primary.

## Fix

`Primaries` asks every server that the file names. The agent serves the URL's primary with the highest timeline. Another primary of the same
cluster with as high a timeline is a fault.

## Cost

One short connection to each such server every 2 s. A promoted server that the agent cannot reach looks like one that is gone, so the agent
moves to it only once it answers.

## Test

`GoingBackTest.theAgentLeavesADeposedPrimaryOrReportsItsRival`.

# A stopped store was green in the console

## Found by

An independent tester of the console, in Chromium.

## How it showed

With no erasure pending, a store that had been down for 30 s showed "No backlog" in green.

## Cause

Health was worked out from the backlog alone.

## Fix

The console also reads `/v1/nodes`, and names each node that is not serving. Such a store is never green.

## Test

`ConsoleAnswersTest.aStoreThatIsDownIsNotGreen`.

## Cost

Each open tab makes one more call every 2 s.

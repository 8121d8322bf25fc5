# wires-4: a slow `take` makes dead letters that no worker saw

## Who found it

An independent tester of the libraries on slow and broken links.

## What was seen

With answers taking 3.3 s, every `take` in Python and TypeScript gave an empty list, and the jobs became dead letters.

## Cause

The first sending was given up after 3 s, with its jobs hidden. The more patient repeat found none.

## Fix

A take waits for half of the time left. So no repeat is more patient than the first sending, and a slow link gives the jobs or an error.

## Cost

A primary that hangs holds a take up for 15 s by default, where it was 3. An answer that is lost still counts as a delivery.

## What failed

The whole timeout would leave no time to reach a new primary.

## Test

The case "a slow take is not given up for one that finds nothing" of `sdk/client-cases.json`, which both libraries run.

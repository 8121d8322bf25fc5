# wires-12: in a leased outage, one broken connection fails a write

## Who found it

An independent tester of the libraries on slow and broken links.

## What was seen

With the authority dead and a lease in force, a Python or TypeScript write whose connection broke was `Unavailable`.

## Cause

After a failed round, the libraries spent their whole timeout on reading the shard table again.

## Fix

They ask each member once, and otherwise go on with the table that they have.

## Cost

None.

## Test

The case "a write is repeated by the old table while the authority is away" of `sdk/client-cases.json`, which both libraries run.

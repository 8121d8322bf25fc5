# Exports omitted, or broke on, Redis keys that other clients wrote

## Found by

An independent tester of the Redis connector, agents and leases.

## How it showed

A key under a subject with a bare `%` was counted and swept, but the export was whole and empty. Over 1 MiB under names with spaces broke the
export off. A UTF-8 name was garbled.

## Cause

The listing looked only under the escaped spelling of the subject, read names as Latin-1, and fetched large values by a call that takes only the library's keys.

## Fix

Listings and sweeps use one pattern, `KeyPattern.covering`. Each name gets a key that leads back to it: its text, or else `name ` and the whole name,
escaped. The export fetches a listed row by `StoreClient.download(Row, ...)`, which takes any key.

## Test

`ListingTest.everyKeyThatIsCountedIsListedUnderANameThatFindsIt`.

## Cost

None known.

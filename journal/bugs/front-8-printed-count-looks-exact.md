# A printed certificate gave an attested store's count as exact

## Found by

An independent tester of the console and the weaker stores.

## How it showed

Two rows were removed, and the page said "removed 1 rows". The signed JSON had `count_exact: false`.

## Cause

The page heeded that field only for a store that had verified zero or kept rows. A weaker store does neither.

## Fix

The page heeds it for every store.

## Cost

None.

## Test

`CertificatePageTest`, which failed without the fix.

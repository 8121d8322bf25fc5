# A file was refused with "nothing was done" after 10,000 erasures

## Found by

An independent tester of requests, holds and files.

## How it showed

An e-mail address stood on line 10,020. The report was empty, and no line was named.

## Cause

Addresses were screened one call at a time.

## Fix

The command line, the console and the three libraries have a list's addresses checked before its first part is sent. The first two name the lines. The report is written however the command ends.

## Cost

One more call for each part that has an id with `@`.

## Test

`CenotaphTest.anAddressLateInALongFileIsNamedBeforeAnyoneIsErased`, `AuthorityClientTest.anAddressInALaterPartStopsTheFirst`, `ConsoleBrakesTest.aFileWithAnAddressIsRefusedByLineBeforeAnyPartIsSent`

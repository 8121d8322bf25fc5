# A corrected file looked like a dead node

## Found by

An independent tester of the console, in Chromium.

## How it showed

A file that was corrected under the same name, and checked again, gave "This authority node did not answer".

## Cause

The browser refuses to read a file that changed after it was chosen. That failed the upload, like a broken connection.

## Fix

The file is read before it is sent. If that fails, the field is cleared and the page asks for the file again.

## Test

`ConsoleAnswersTest.aCorrectedFileIsAskedForAgain`.

## Cost

None known.

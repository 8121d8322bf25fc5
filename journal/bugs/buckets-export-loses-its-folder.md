# A counted bucket's export failed when a folder emptied between two pages

## Found by

One run of `BucketTest.aCountedBucketDeletesFromAnErasedFolderButNeverServesIt`, which got "The cursor is from another subject or generation".

## Cause

Below the level fenced, an export goes through all of a subject's folders, and lists them anew for each page. The first page led to `ann@3/`, which the test had emptied. By the second page the server no longer listed it.
An app that deletes a folder's last object during an export does the same. The export failed, and gave no wrong answer.

## Fix

A cursor in any folder of the same subject stays valid below the level fenced. A fenced bucket still refuses the cursor of another generation.

## Test

The same test now asks for a page in a folder that is not there. It failed with the same error before the fix.

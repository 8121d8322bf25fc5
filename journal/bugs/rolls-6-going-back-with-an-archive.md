# Going back to 0.4.0 failed with an archive

## Found by

An independent tester of mixed releases.

## How it showed

After the manual's steps, no store served, and the old release's `recover` could not read the archive.

## Cause

The steps put back every folder but the archive, which then rightly showed that the disks were old.

## Fix

The manual has a step that moves the nodes' folders out of the archive.

## Cost

None.

## Test

None in the project, since only the manual changed.

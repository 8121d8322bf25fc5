# Running `erase --include-reopened --yes` again erased a customer who had returned

## Found by

It was [known](../naming-a-generation.md).

## How it showed

The second run erased the subject at their new generation.

## Cause

With no preview, the command took whatever generation it found.

## Fix

The command names its list by a hash of the subjects and the ticket. The authority remembers where the fence log ended when that name first came, and the command leaves alone whoever was reopened after that. A new ticket or a confirmed preview erases them.

## Cost

A list that has been edited is a new list, and a recovery from an older backup forgets the names given since.

## What was rejected or went wrong

Comparing the ticket with the last erasure's misses a subject who was already erased at the first run. A file's modification time changes when it is copied.

## Test

`CenotaphTest.aCommandThatIsRunAgainSparesWhoHasReturnedSince`

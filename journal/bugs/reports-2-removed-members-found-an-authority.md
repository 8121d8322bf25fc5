# reports-2: removed members founded a second authority

## Found by

An independent tester of changes of the authority's members.

## How it showed

The three first members were replaced, and their data was deleted, as the manual said. Their hosts started them again. A store that was rebuilt from its first bundle then accepted and served an erased subject.

## Cause

A node knew of its removal only from its data folder. Three empty nodes with the same `node.json` look like a new cluster.

## Fix

An authority node saves any list that shows its `node.json` to name a removed member, beside that file (`RemovalNote`), and starts from that list. A removed node so ends with status 78. One that was dead at its own removal still knows of the earlier ones. The command and the manual now say to delete the whole folder and disable the service.

## Cost

One new file, `removals.json`. The folder of `node.json` must be writable.

## What failed, and what is left

Founding the authority by an explicit step was not built. So three machines that are all installed afresh from their first bundles still look like a new cluster to a store that has lost its disks.

## Test

`AuthorityFollowersTest.aRemovalOutlastsTheDataFolderButNotTheCluster` and `AuthorityMembersTest.aDeployedMemberMovesToAnotherHostOverTls`.

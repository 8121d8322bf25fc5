# quorum-8: a restarted member never stood if its last vote had gone to a removed node

## Found by

An independent tester of changes of the authority's members suspected it from the code.

## How it showed

In a test, three members whose saved votes named a node outside the group elected no leader. It was not seen on real processes.

## Cause

A member starts with an election timer of 20 days. It replaces that by a vote request in the name of whoever has its vote, and Ratis ignores a request from outside the group.

## Fix

Each start gives the saved term's vote to the member itself (`RaftMetaFiles`). That grants nothing, since a candidacy always begins a new term.

## Cost

A start may rewrite one small file.

## What failed, and what is left

An unused vote was suspected too, but those members elect a leader without the fix.

## Test

`RaftMetaFilesTest.membersStandThoughTheirLastVoteWentToNoMember`.

# `discover` gave comments to the post's author

## Found by

An independent tester of the PostgreSQL connector, as apps meet it, on release 0.4.0.

## How it showed

`comments` had a foreign key to `posts`, and a `user_id` with none. Erasing a commenter left the comment, and erasing the author
deleted other people's.

## Cause

Names were looked at only for tables that no foreign key had reached.

## Fix

A column that is named after a personal table's key counts as a link of every table, so this one is left undecided.

## Cost

More tables need a decision. A file that was drafted earlier is not checked again.

## Test

`DiscoveryTest.anAuthorsColumnWithNoForeignKeyIsAskedAbout`

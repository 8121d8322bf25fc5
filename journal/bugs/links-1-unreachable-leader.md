# links-1: a leader that accepted no connections kept its lead

## Found by

An independent tester of cut links and full disks.

## How it showed

Connections to the leader were dropped, and its own worked. No erasure or takeover happened while that lasted.

## Cause

Heartbeats and their answers use the leader's connections, so nobody stood. Commands and reads need a connection to the leader.

## Fix

The answers to the [members' regular calls](deploy-3-health-misses-a-lost-leader.md) say whether the other can call back. A member that most cannot call for about five seconds hands over, and does not stand while that lasts.

## Cost

Members of 0.4.0 never say so.

## What failed, and what is left

A leader that only a minority cannot call keeps its lead, and that minority is not ready. Handing over then could leave no leader at all.

## Test

`ContactTest.aMemberIsDeafOnlyWhileAMajorityKeepsSayingSo` has the rule. The hand-over was checked on real processes behind a firewall, outside CI.

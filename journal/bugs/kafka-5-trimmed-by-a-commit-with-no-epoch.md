# The hub trimmed by a commit that named no epoch

KafkaJS commits no leader epoch, and never goes back when a log is cut. If the log had grown past its commit again before the hub looked, the hub deleted the records that had taken the lost offsets.

## Options

| Option | Verdict |
|---|---|
| Have the library put the epoch in the commit's metadata | Rejected on paper. The consumer still skips the records, and its next commit is sound. |
| Have the library go back as well | Not built. It needs an admin client, the last commit's metadata, and a second reading of the partition at every change of leader. |
| Never trim past a change of epoch by such a commit | Rejected on paper. Every rolling restart would leave erasures to wait for retention, and a hub that has just started cannot tell whether an epoch begins at the first offset. |
| **Go by such a commit only where the log is not thought to have been cut** | Chosen. |

Such a commit now counts as none while the topic has `unclean.leader.election.enable`, which needs no memory and has no race with the election.
It also counts as none once the hub has found that a log lacks records which it had read, until the lost offsets have left. `Cuts` remembers that apart from the `Cleaner`, which the outage before such an election ends. The erasure's `waiting_for` names the group and the way on.

## What is open

An operator forces the election or restores disks, and the hub that trims has not read the old end, or has restarted since. Having the library go back would close that.

`KafkaFaultsTest.norDoesOneThatNamesNoEpoch` has all three cases on real brokers. Each lost a record before, and the last is expected to fail.

## Holds

A hold promises that its subject is not erased, and that rows which a store has declared as kept stay. A topic declares none, and trimming takes only what every named group has finished with, whoever it belongs to. So it goes on under a hold, as an app's own deletions do.

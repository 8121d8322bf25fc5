# A silent peer, and TCP's back-off

All figures are from the virtual machines of measurements/fault-tests.md, one run each.

**Problem.** A replaced authority machine took 31 s from learning its floor to serving, for a log of
21,800 entries. A leader cut off for 56 s answered reads only 26 s after the cut healed. No test on
loopback had shown either, because a killed process resets its connections at once.

**Two guesses.** One was that catching up is slow: the leader's record of what the follower holds is
too high, and it might resend the tail again and again. So we emptied a node's data folder with the
network left alone. It caught up on 20,800 entries in 7 s, which ruled that out.

The other fitted the clock. TCP doubles its wait from 0.2 s, so it retransmits about 26, 52 and 104 s
after the first loss. The replacement served 111 s after the machine was destroyed, which is 104 + 7,
and a cut of 20 s ended 6 s late. Ratis 3.3.0 builds its channels with no keep-alive and has no
setting for one, and its appender waits without limit for a stream to become ready. We did not capture
packets, and one fact is unexplained: the replacement learnt who led at once.

**Options.**

| Option | Verdict |
|---|---|
| Lower `net.ipv4.tcp_retries2` | A setting of the machine, which the product cannot rely on. Not tried. |
| Redial when a member comes back | Needs a second failure detector. Not tried. |
| The leader redials for as long as a follower is silent (`Redialler`) | Chosen. The connection is never more than seconds old, so neither is its back-off. |

Members with no leader already redialled. Our own channels have keep-alives, but their dial waited up to
30 s, with the same doubling; it now gives up after 3 s.

| | Before | After |
|---|---|---|
| The leader cut off for 56 s: from the heal until it answers a read | 26 s | under 2 s |
| A replaced machine: from its floor until it serves | 31 s (21,800 entries) | 10 s (5,000 entries) |

The second row proves little, since the logs and the outages differed.

## What else the machines taught

- **A full disk did not reach the authority at first.** Ratis preallocates 4 MB of log, which lasts
  minutes at 5 erasures a second, so a 20 s fault passed without testing anything. On the second
  try the audit log's room happened to run out within 3 s, and the node stopped as it should.
- **A rolling restart on a timer is not one.** With 22 s between hosts, restarts of 30 to 39 s
  overlapped. Five nodes rode it out, but the run was repeated with a wait for each host.
- **An authority node starts slowly on a busy machine.** It replays its log from the last snapshot,
  with a cold JVM beside two others: 15 s for about 20,000 entries in each group. Not improved.
- **The bench blamed bystanders for a dead node's own requests.** It polls readiness four times a
  second, and workers' writes in flight failed before the poll: 18 and 76 in two runs. It now takes
  back what failed since the last good poll, and the power losses, run again, gave 0.
- **A store that is cut off still says that it is ready**, while it refuses every write as unverified.
  Its failures count as bystanders' in the bench, and a load balancer would keep sending to it.
- **One machine is a poor stand-in.** Before the machines were to be had, we tried network namespaces,
  with ext4 on loop devices shut down by `xfs_io` for power loss. It worked, with no violation, but
  with that machine's load average near 90 a restart took up to 57 s and the faults outlasted the load.

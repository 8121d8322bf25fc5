# A repair dropped the log after a hole

An independent tester of the fix for [disks-1](disks-1-repair-discards-a-sound-log.md) deleted one early segment. The repair kept none of the later writes, though it kept them all when less survived.
It read the log only as far as the first damage.

It now goes on at each later segment, and reports every stretch that it has added. The rest of a damaged segment is still lost. A stopped shard of three copies whose own data is the best source also stops at the damage.

The test is `RecoveryTest.acceptingADamagedLogKeepsAllThatCameBeforeTheDamageAndEveryLaterSegment`.

# A slow clock and a dead member stop all sends

This bug is open. An independent tester of Kafka found it. One member's clock was an hour slow, and another member died. Once the topic's limit had passed, every send failed with `INVALID_TIMESTAMP`. Nothing is lost.

**Cause.** `Quorum.stamps` takes the middle of the slow reading, the dead member's last and the right one.

No fix was built. These were judged on paper.

| Option | Verdict |
|---|---|
| Let the hub's own clock stand in for the silent member's | A host that is fast, and has both a hub and a member, would give stamps that outlive the probes. |
| Carry a silent minority's readings forward by the hub's monotonic clock, for the stamp and for the last stamp alike | The one to build. If the member is really dead, the proof holds as it is. Otherwise it assumes that the member's clock keeps pace within two fifths of the limit. A hub that starts after the death has no reading to carry. |

`StampsTest.theStampGoesOnWithOneSlowClockAndOneDeadMember` is expected to fail.

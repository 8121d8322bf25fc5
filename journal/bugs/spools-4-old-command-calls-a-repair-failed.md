# The command of 0.4.0 called a repair failed

An independent tester of the fix for [disks-1](disks-1-repair-discards-a-sound-log.md) found it. That fix added `from_log` to a repair's report, which the older command reads strictly.
It exited with 1 after an upgraded node had carried the repair out.

The field now stands beside the report, where that command does not look. So it does not mention the added writes, and overstates the loss. The test is `OperatorRoutesTest`.

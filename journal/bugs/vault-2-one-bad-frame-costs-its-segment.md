# A repair lost the sound writes behind a damaged frame

A developer of the stores listed it as a lead, and tests of whole nodes showed it. One bad byte in a log cost every later write in that segment, though those frames were sound.
In the last segment it cost them even when a backup had the damaged write. A survivor of three copies lost every later segment too.

## Cause

A repair read the log as a start does, and that reader ends at the first bad frame. A log with damage in its last segment also claims to end there, so a backup from beyond that point seemed to be of another history.

## Fix

`SoundFrames` reads every frame whose checksums hold, and searches for the next header after a bad one. A header's checksum covers the log's secret id and the segment's number, so no value or old frame passes for one.
The repair adds each stretch and names each gap.

## Cost

A repair reads the last segment once more. A row whose newest write was in a gap keeps an older value, as it did before.

## Tests

Three cases of `RecoveryTest`, from `acceptingADamagedLogKeepsEveryOtherFrame` on, and `StoppedShardTest.anOnlySurvivorLosesOnlyItsDamagedFrame`. They were seen to fail without the fix.

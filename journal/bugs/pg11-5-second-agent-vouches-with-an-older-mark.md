# A second agent vouched with an older mark

## Found by
Reading, and then a test of the authority alone.

## How it shows
A store's first agent witnesses a legal hold while its second agent is down. Every disk of the authority is then put back to before the hold.
If the second agent is up and the first is not, it vouches for those disks. Together with other nodes that lack the hold, it can clear them.
The authority then serves without the hold, until any node that has it returns.

## Cause
Both agents speak under one node's name, and each keeps a mark of its own.

## Fix
Only the first agent witnesses and vouches. The second still gets marks, and can expose old disks with them. That is the second option below. It trades a wrong answer
for a refusal, and the third could later remove that price. The test is `WitnessesTest.aSecondAgentThatWasDownDoesNotVouchInTheFirstOnesPlace`.

| Option | Its price |
|---|---|
| Both agents must vouch, as a node's copies must | A second agent that is dead, or was never started, keeps a small cluster from starting. |
| Only the first agent is a witness | While it is dead, a cluster with one store can confirm no hold. |
| The agents keep their mark in the store that they share | Each kind of shared store needs the calls. This looks best. |

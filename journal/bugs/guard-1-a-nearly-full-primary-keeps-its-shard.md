# A nearly full primary keeps its shard

An independent tester of these fixes saw a shard of three copies take no write for 40 s, though two copies had room.
The fix of open-21 caused it: the primary answered 429, and so no longer exited, which had been what made another copy take over.

That fix is undone for three copies, so their nodes exit on a full disk as in 0.4.0. Handing over to a copy with room would be better, and was not tried.
`DiskRoomTest` has the case.

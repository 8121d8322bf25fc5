# Other Redis clients are not fenced

It was a caveat in the manual, and is open. They read an erased subject's keys until the sweep, and can write new ones until the patrol.

Redis runs no code of ours on a plain command. Making any other user with access a fault would close every server that has the default user, and the library's own user needs the same commands. Acknowledging only after the sweep would stop the reads but not the writes, and would make each acknowledgement wait for a pass over the database. Neither was built.

**Test.** `FenceTest.anotherClientCannotReadAnErasedKeyBeforeTheSweep` is expected to fail.

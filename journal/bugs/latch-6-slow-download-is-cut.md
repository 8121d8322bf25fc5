# A hub cut slow but steady downloads

Found by an independent tester of recent fixes, at 16 to 100 kB/s.

**Cause.** Since [hubs carry downloads](outer-14-download-outlasts-the-acknowledgement.md), a slow reader leaves both of the hub's connections idle while it drains the sockets' buffers. Which side's timeout ended each download was not traced.

**Fix.** The hub waits ten minutes for a reader. If the S3 server drops its connection, the hub asks for the rest of the same object.

**Cost.** A reader that has stopped keeps its place longer, unless others are waiting.

**Test.** `ResumedBodyTest`. Only the tester's script covers the longer wait.

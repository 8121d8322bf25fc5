# An agent halted whenever it opened its store again

Four system tests with Redis or PostgreSQL waited in vain for an agent. Each agent's log ended in "call was cancelled".

**Cause.** An incarnation closes its link to the authority before its loops, so a loop may still make a call. A plain channel fails such a call through its listener.
`SharedChannel` cancelled it instead, and gRPC throws if a cancelled call is given its message. A throw on a loop halts the process.

**Fix.** A share that is shut down drops what its calls still send. A lock around sending was the alternative, but a listener may start a call, and so take the locks in the other order.

**Test.** `SharedChannelTest`.

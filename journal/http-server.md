# Ids in paths, and bounds, on Javalin and Jetty

A subject id may be `..`, `a/b%` or `a\b`. Jetty's path checks exist to protect servers of files,
and Javalin's default relaxes only some of them. Javalin routes on the raw path and decodes each
parameter once, so the server relaxes the rest that printable ASCII can trip, and no path ever
reaches a file. `HttpServerTest` sends every printable character and the known awkward ids. A client
must encode the dots of `.` and `..`, or its own library may resolve them first.

An export that fails after its first bytes cannot change its status. Javalin would end the chunked
body in good order, which reads as a complete, shorter export, so the connection is cut instead.

The first version gave Jetty's thread pool a bounded queue. Jetty warns against that at every start.
The bound is now on connections (4,096), each of which has one request at a time.

That limit at first closed the port for good. The connector had no acceptor thread, to save one in
each process. In that mode Jetty stops and resumes accepting through its selector, and resuming failed
with "Unable to register OP_ACCEPT" on a closed channel. A fault run met it: a replica that served gRPC
never answered `/readyz` again. A test with a limit of 8 failed within 2 s, and passes with one acceptor.

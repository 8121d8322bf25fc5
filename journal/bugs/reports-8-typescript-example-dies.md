# The manual's TypeScript service died with an idle connection

Found by an independent tester of field reports. PostgreSQL ended the connection, and the process exited.

**Cause.** Nothing listened for the pool's errors.

**Fix.** `PostgreSQL` takes the pool itself, and listens. A function still works.

**Cost.** None.

**Test.** "a service outlives an idle connection that the server ends" in the TypeScript library.

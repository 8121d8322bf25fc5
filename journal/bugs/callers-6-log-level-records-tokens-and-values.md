# callers-6: a documented log level recorded tokens and erased values

**Found by** an independent tester of roles and secrets.

**How it showed.** With `CENOTAPH_LIBRARY_LOG=DEBUG`, a store's log had a purged row's key and value and the writer's token, and a member's had the operator's.

**Cause.** The variable set the root logger's level, and libraries print whole requests below `INFO`.

**Fix.** The variable can lower the libraries to `INFO` and no further. Iceberg and Hadoop stay at `ERROR`, since even their warnings quote paths with a row's values. A list of the loggers that see the wire was rejected, because each new library would be open until someone listed it.

**Test.** `LibraryLogTest`.

**Cost.** Debugging a library needs a logback file of one's own.

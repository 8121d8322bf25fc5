# One frozen hub calls a live subject erased

Found by an independent tester of the services' libraries. With one of two hubs frozen, Python and TypeScript called a reopened subject erased.

**Cause.** The first hub got the whole second.

**Fix.** The hubs share it, the one that answered is asked first, and any answer to the watcher ends the rest.

**Test.** "the hubs share the time of a hasty read", in both libraries.

**Cost.** Nothing.

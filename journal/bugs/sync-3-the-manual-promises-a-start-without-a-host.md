# The manual promised a first start without one of the hosts

An independent tester of the fix of [quorum-1](quorum-1-first-bundles-found-a-second-authority.md) found it. That fix's sentence said that `cenotaph hold confirm` starts a new cluster without some of its hosts.
With one of three hosts down, the command got no answer. That host had an authority node, and members with empty disks have always waited for each other.

The manual now says that the command stands in for store nodes, and that every authority node must be up. No code changed, so there is no test.

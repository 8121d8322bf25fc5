# A cut-off hub trimmed a paused store

An independent tester of Kafka found it. The sweeping hub lost the authority, and the store was then paused. That hub went on trimming.

**Cause.** It went by the last directives that it had heard.

**Fix.** The hub plans a trim, gets `Job.requireLeave`, and then deletes exactly that. It costs a barrier for each trim, and nothing is trimmed while the authority is out.

**Test.** `KafkaTrimmingTest.aHubThatCannotReachTheAuthorityTrimsNothing` shows it.

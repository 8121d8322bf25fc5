package dev.cenotaph.authority.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SubmissionsTest {
  private static final ByteString COMMAND = ByteString.copyFromUtf8("command");

  private final List<String> offeredTo = new ArrayList<>();
  private final List<CompletableFuture<ByteString>> replies = new ArrayList<>();
  private Optional<String> leader = Optional.empty();
  private final Submissions submissions =
      new Submissions(
          () -> leader,
          (member, command) -> {
            offeredTo.add(member);
            replies.add(new CompletableFuture<>());
            return replies.get(replies.size() - 1);
          });

  @Test
  void aCommandIsOfferedAgainOnlyAfterAFailureOrToANewLeader() {
    CompletableFuture<ByteString> answer = submissions.submit(COMMAND);
    leader = Optional.of("paused");
    submissions.retry();
    submissions.retry();
    assertThat(offeredTo).containsExactly("paused");

    leader = Optional.of("new");
    submissions.retry();
    replies.get(1).completeExceptionally(Deadlines.unavailable("not ready"));
    submissions.retry();
    replies.get(2).complete(COMMAND);
    leader = Optional.of("next");
    submissions.retry();

    assertThat(offeredTo).containsExactly("paused", "new", "new");
    assertThat(answer).isCompletedWithValue(COMMAND);
  }
}

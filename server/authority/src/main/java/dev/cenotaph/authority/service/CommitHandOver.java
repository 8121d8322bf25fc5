package dev.cenotaph.authority.service;

import com.google.common.base.Throwables;
import dev.cenotaph.authority.barriers.Barriers;
import dev.cenotaph.authority.rpc.v1.CommitRecords;
import dev.cenotaph.protocol.members.Membership;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the mark of every confirmed write on a majority while the members change. The marks are not
 * replicated, and a new member has none. A majority of one list meets each majority of the next,
 * but not those of the list after that.
 */
record CommitHandOver(MemberLinks links, Barriers own) {
  /** Completes once a majority has synced all that some majority had. Any thread may call. */
  CompletableFuture<?> among(Membership members) {
    return share(members, CommitRecords.getDefaultInstance())
        .thenCompose(
            answers ->
                CompletableFuture.allOf(
                    answers.stream().map(own::shareCommits).toArray(CompletableFuture<?>[]::new)))
        .thenCompose(merged -> own.shareCommits(CommitRecords.getDefaultInstance()))
        .thenCompose(all -> share(members, all));
  }

  /** Waits for each member that answers, since any of them may know that a loss is on record. */
  private CompletableFuture<List<CommitRecords>> share(Membership members, CommitRecords records) {
    List<CompletableFuture<CommitRecords>> calls = new ArrayList<>();
    for (String name : members.names()) {
      calls.add(
          name.equals(links.self())
              ? own.shareCommits(records)
              : links.peer(name).shareCommits(records));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .handle(
            (all, failure) -> {
              List<CommitRecords> answers =
                  calls.stream()
                      .filter(call -> !call.isCompletedExceptionally())
                      .map(CompletableFuture::join)
                      .toList();
              if (failure != null && 2 * answers.size() <= calls.size()) {
                throw new UnavailableException(
                    "No majority of the members has shared its marks of commits: "
                        + Throwables.getRootCause(failure).getMessage());
              }
              return answers;
            });
  }
}

package dev.cenotaph.authority.service;

import com.google.protobuf.Message;
import dev.cenotaph.authority.state.v1.Change;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Judges the subjects' ids that a caller names, before they enter a log that keeps them for good.
 * An id can enter in a change or in an audited action, and both ways pass this, so no route need do
 * so.
 */
public interface SubjectScreen {
  SubjectScreen NONE = subjects -> CompletableFuture.completedFuture(null);

  /** Fails with a conflict, whose message quotes no id. It does not block. */
  CompletableFuture<Void> check(List<String> subjects);

  /** A change that is refused stays in the Raft log too, so this comes before its proposal. */
  default CompletableFuture<Void> check(Change change) {
    List<String> subjects = new ArrayList<>();
    collect(change, subjects);
    return check(subjects);
  }

  /** It goes by the fields' names, so that it covers a new kind of change too. */
  private static void collect(Message message, List<String> subjects) {
    message
        .getAllFields()
        .forEach(
            (field, value) -> {
              for (Object one : field.isRepeated() ? (List<?>) value : List.of(value)) {
                if (one instanceof Message inner) {
                  collect(inner, subjects);
                } else if (one instanceof String id && namesSubject(field.getName())) {
                  subjects.add(id);
                }
              }
            });
  }

  private static boolean namesSubject(String field) {
    return field.contains("subject") || field.equals("recheck");
  }
}

package dev.cenotaph.hub.connector;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A store at the level counted or attested, which needs no guard, mark or progress. */
public interface UnfencedStore extends ReadableStore {
  /** What a store has removed if it does not say. */
  long UNCOUNTED = -1;

  /** It may be repeated for days. The subject and the generation identify it. */
  record Request(
      String subject,
      long generation,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) Map<String, JsonNode> identifiers) {
    /** The identifiers must enter no log. */
    @Override
    public String toString() {
      return subject;
    }
  }

  enum Status {
    DONE,
    MORE,
    WAITING
  }

  /**
   * What the store says of one subject.
   *
   * @param retryAfter when to ask again, if the store is waiting
   * @param reference what an attested store that is done gives as its evidence, or else empty
   */
  record Answer(Status status, long removed, Duration retryAfter, String reference) {}

  /**
   * A count for a caller that need not know how many rows there are beyond {@code enough}. A store
   * that counts slowly may stop there, and then gives just that number.
   */
  default List<Count> count(List<String> subjects, long enough) throws StoreFailure {
    return count(subjects);
  }

  /** Shows that the store can be used, and gives the kinds of identifier that it needs. */
  List<String> needs() throws StoreFailure;

  /**
   * Asks for up to {@code limit} rows of each subject to be deleted, and gives one answer for each.
   * A failure must say whether the call {@link StoreFailure#mayStillRun}.
   */
  List<Answer> erase(List<Request> requests, int limit) throws StoreFailure;
}

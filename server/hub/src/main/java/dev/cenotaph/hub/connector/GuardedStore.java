package dev.cenotaph.hub.connector;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store with a guard for each subject, and one mark. All of a subject's rows belong to the
 * generation in its guard, which is 1 if it has none.
 */
public interface GuardedStore extends ReadableStore {
  /** Both strings are opaque, and are empty in a new store. */
  record State(String mark, String progress, @Nullable Local local) {
    /** For a store that cannot have a local fence. */
    public State(String mark, String progress) {
      this(mark, progress, null);
    }
  }

  /**
   * The two numbers that a service keeps for its local fence. Both are 1 at first.
   *
   * @param server the name of the database's server, if it shows one. A call fails on any other.
   * @param from only in a call, which fails unless {@code guarded} stands there
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Local(long epoch, long guarded, @Nullable String server, @Nullable Long from) {
    public Local(long epoch, long guarded) {
      this(epoch, guarded, null, null);
    }
  }

  /** With {@code expire}, the subject's kept rows that are due go too. */
  record Target(
      String subject,
      long generation,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean expire) {
    public Target(String subject, long generation) {
      this(subject, generation, false);
    }
  }

  /** {@code limit} is the most rows to delete of each target, and 0 deletes none. */
  record Erase(
      String expect,
      String mark,
      String progress,
      int limit,
      List<Target> targets,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Local local) {
    public Erase(String expect, String mark, String progress, int limit, List<Target> targets) {
      this(expect, mark, progress, limit, targets, null);
    }
  }

  /** {@code guard} is where the subject's guard now stands, or 0 if the store does not say. */
  record Removal(boolean done, long removed, long guard) {
    public Removal(boolean done, long removed) {
      this(done, removed, 0);
    }
  }

  State state() throws StoreFailure;

  /**
   * In one durable transaction, replaces the mark and the progress, and then locks each target's
   * guard. Unless that is higher than the target's generation, it is set to it and rows are
   * deleted.
   *
   * @return one removal for each target, or empty if the mark was not the expected one, in which
   *     case nothing has changed
   */
  Optional<List<Removal>> erase(Erase call) throws StoreFailure;
}

package dev.cenotaph.hub.connector;

import io.javalin.http.Context;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * A store that cannot delete one subject cheaply, such as a topic or a lake. It works in the
 * background, and reports how far into the fence log it is clean. It has no export, preview or
 * purge.
 *
 * <p>{@link #clean} and {@link #watch} each get a thread, and may run for days. They open their own
 * connections, and close them when they end. If one returns or throws, the hub calls it again after
 * a pause. When the settings change or the work moves to another hub, {@link Post#open} turns false
 * and {@link Post#rest} throws. The other hub does not wait for that, so two may clean at once.
 *
 * <p><b>Never interrupt a thread that uses {@link Fences} or a {@link Post}</b>, as {@code
 * shutdownNow} does. That would close the fence log's files for the whole hub.
 */
public interface BackgroundStore extends ReadableStore {
  /**
   * Throws, naming the part and the reason, unless the store can be covered at its level. It is
   * called before the store joins or is raised, and while a hub has trouble with it. It gives up
   * within ten seconds.
   */
  void check() throws StoreFailure;

  /**
   * What a confirmation proves at this level, and what it rests on, in a few whole sentences. It
   * goes on certificates, and has at most 1,000 characters.
   */
  String evidence();

  /** The tables or topics that are covered, which certificates name. It does not block. */
  List<String> covered();

  /**
   * Runs on the hub that sweeps the store. A {@link StoreFailure} is shown as the store's fault
   * until the next report, and confirmations wait meanwhile.
   */
  void clean(Job job) throws StoreFailure, InterruptedException;

  /** Runs on every hub, for what {@link #closed} and {@link #serve} need to know. */
  default void watch(Post post) throws StoreFailure, InterruptedException {}

  /**
   * For a store that refuses old stamps: the fences before which no admitted write can land any
   * more. The gate's answers carry it. It does not block.
   */
  default Optional<FencePoint> closed() {
    return Optional.empty();
  }

  /**
   * Answers a GET, HEAD, POST, PUT or DELETE under {@code /v1/stores/NAME/KIND/} on any hub, on a
   * thread that may block. The hub checks no token, so the store must judge the caller.
   *
   * @param path what follows that prefix, still percent-encoded
   * @return false if the store has no such route
   */
  default boolean serve(String path, Context call, Post post) throws IOException {
    return false;
  }

  @Override
  default List<Count> count(List<String> subjects) throws StoreFailure {
    throw new StoreFailure("it cannot count one subject's rows on request");
  }

  @Override
  default Optional<Page> export(String subject, String cursor) {
    return Optional.empty();
  }
}

package dev.cenotaph.hub;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.core.FenceLog;
import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.protocol.v1.Hosting;
import java.util.Arrays;
import java.util.function.LongPredicate;

/**
 * The fences up to a point, for one store.
 *
 * @param calledOld says of an erasure that its subject's undated rows may be removed
 */
record FenceView(FenceLog log, FencePoint point, Hosting hosting, LongPredicate calledOld)
    implements Fences {
  @Override
  public Fate of(String subject, long generation) {
    return log.generation(subject) == Generations.FIRST ? Fate.LIVE : ofErased(subject, generation);
  }

  @Override
  public Fate of(byte[] bytes, int from, int length, long generation) {
    return log.generation(bytes, from, length) == Generations.FIRST
        ? Fate.LIVE
        : ofErased(new String(bytes, from, length, UTF_8), generation);
  }

  private Fate ofErased(String subject, long generation) {
    long[] history = log.historyOfErased(subject);
    long seen = Arrays.stream(history).filter(at -> at <= point.position()).count();
    if (seen == 0) {
      return Fate.LIVE;
    }
    long tombstone = Generations.isTombstone(seen + 1) ? seen + 1 : seen;
    if (generation > tombstone) {
      return tombstone == history.length + 1 ? Fate.DISPUTED : Fate.LIVE;
    }
    return latest(subject).fateOf(generation, hosting, calledOld);
  }

  @Override
  public boolean calledOld(String subject) {
    return of(subject, Generations.FIRST) == Fate.DEAD
        && calledOld.test(latest(subject).position());
  }

  /** The point may lie between the erasure and a reopening that preceded the store's joining. */
  private Erased latest(String subject) {
    long joined = Math.max(hosting.getJoinedAt(), hosting.getRaisedAt());
    return Erased.of(subject, log, Math.max(point.position(), joined));
  }
}

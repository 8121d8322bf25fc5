package dev.cenotaph.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.hub.connector.FencePoint;
import dev.cenotaph.hub.connector.Fences;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Some fences. Each mention of a subject erases them, or reopens them if they are erased. */
final class TestFences implements Fences {
  private final FencePoint point;
  private final Map<String, Long> generations = new HashMap<>();

  private final Set<String> calledOld;

  TestFences(List<String> log, Set<String> calledOld) {
    this.calledOld = calledOld;
    point = log.isEmpty() ? FencePoint.START : new FencePoint(log.size(), log.hashCode());
    log.forEach(subject -> generations.merge(subject, 2L, (old, first) -> old + 1));
  }

  @Override
  public boolean calledOld(String subject) {
    return calledOld.contains(subject);
  }

  @Override
  public FencePoint point() {
    return point;
  }

  @Override
  public Fate of(String subject, long generation) {
    Long now = generations.get(subject);
    if (now == null) {
      return Fate.LIVE;
    }
    if (now % 2 == 0) {
      return generation > now ? Fate.DISPUTED : Fate.DEAD;
    }
    return generation < now ? Fate.DEAD : Fate.LIVE;
  }

  @Override
  public Fate of(byte[] bytes, int from, int length, long generation) {
    return of(new String(bytes, from, length, UTF_8), generation);
  }
}

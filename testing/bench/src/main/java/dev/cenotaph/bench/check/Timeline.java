package dev.cenotaph.bench.check;

import static dev.cenotaph.bench.history.Event.NEVER;

import dev.cenotaph.bench.history.Event;
import dev.cenotaph.bench.history.Event.Complete;
import dev.cenotaph.bench.history.Event.Erase;
import dev.cenotaph.bench.history.Event.ErasedBefore;
import java.util.ArrayList;
import java.util.List;

/**
 * What clients knew of one subject's erasures, and when. An erasure may have happened from the
 * moment it was first sent, and has happened once it is acknowledged. Equal times prove no order.
 */
final class Timeline {
  /** The earliest time of each step towards one tombstone. */
  static final class Tombstone {
    final long generation;
    long sentUs = NEVER;
    long ackedUs = NEVER;
    long completeUs = NEVER;
    long erasureId;
    boolean fromSetUp;

    private Tombstone(long generation) {
      this.generation = generation;
    }
  }

  private final List<Tombstone> tombstones = new ArrayList<>();

  Timeline(List<Event> events) {
    for (Event event : events) {
      if (event instanceof Erase erase) {
        Tombstone tombstone = at(erase.generation());
        tombstone.sentUs = Math.min(tombstone.sentUs, erase.sentUs());
        if (erase.ackedUs() < tombstone.ackedUs) {
          tombstone.ackedUs = erase.ackedUs();
          tombstone.erasureId = erase.erasureId();
        }
      } else if (event instanceof ErasedBefore) {
        Tombstone tombstone = at(2);
        tombstone.sentUs = -1;
        tombstone.ackedUs = -1;
        tombstone.completeUs = -1;
        tombstone.fromSetUp = true;
      } else if (event instanceof Complete complete) {
        Tombstone tombstone = at(complete.generation());
        tombstone.completeUs = Math.min(tombstone.completeUs, complete.seenUs());
      }
    }
  }

  List<Tombstone> tombstones() {
    return tombstones;
  }

  Tombstone at(long generation) {
    for (Tombstone tombstone : tombstones) {
      if (tombstone.generation == generation) {
        return tombstone;
      }
    }
    Tombstone added = new Tombstone(generation);
    tombstones.add(added);
    return added;
  }

  /** Whether an erasure of this generation's data was acknowledged before the given time. */
  boolean surelyErased(long generation, long beforeUs) {
    for (Tombstone tombstone : tombstones) {
      if (tombstone.generation >= generation && tombstone.ackedUs < beforeUs) {
        return true;
      }
    }
    return false;
  }

  /** Whether an erasure of this generation's data had been sent by the given time. */
  boolean maybeErased(long generation, long byUs) {
    for (Tombstone tombstone : tombstones) {
      if (tombstone.generation >= generation
          && tombstone.sentUs != NEVER
          && tombstone.sentUs <= byUs) {
        return true;
      }
    }
    return false;
  }

  /** The highest tombstone seen complete before the given time, or 0. */
  long completeThrough(long beforeUs) {
    return tombstones.stream()
        .filter(tombstone -> tombstone.completeUs < beforeUs)
        .mapToLong(tombstone -> tombstone.generation)
        .max()
        .orElse(0);
  }
}

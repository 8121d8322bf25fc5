package dev.cenotaph.authority.proof;

import dev.cenotaph.authority.audit.Notes;
import dev.cenotaph.authority.audit.v1.Zone;
import dev.cenotaph.protocol.Limits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One log's entries that match a filter, read for one page of a search with bounded work. */
final class Matches {
  private static final int MAX_READS = 50;
  private static final int ZONES_PER_READ = 1_000;

  private final AuditTrail trail;
  private final Log log;
  private final Filter filter;
  private final int pageEntries;
  private final Deque<Entry> found = new ArrayDeque<>();
  private long readThrough;
  private int reads;
  private boolean ended;

  Matches(AuditTrail trail, Log log, Filter filter, long after, int limit) {
    this.trail = trail;
    this.log = log;
    this.filter = filter;
    readThrough = after;
    pageEntries = filter.narrows() ? Limits.PAGE_ROWS : limit;
  }

  /** The next match. Null at the log's end, and also once this page has done its share of work. */
  @Nullable Entry peek() {
    while (found.isEmpty() && !ended && reads < MAX_READS) {
      reads++;
      if (!skipZones()) {
        List<Entry> page = trail.page(log, filter.subject(), readThrough, pageEntries);
        page.stream().filter(filter::matches).forEach(found::add);
        readThrough = page.isEmpty() ? readThrough : page.get(page.size() - 1).position();
        ended = page.size() < pageEntries;
      }
    }
    return found.peek();
  }

  Entry take() {
    return found.remove();
  }

  /** Whether there may be more that this page cannot afford to look for. */
  boolean gaveUp() {
    return peek() == null && !ended;
  }

  /** Where the next page starts. */
  long cursor() {
    return found.isEmpty() ? readThrough : found.element().position() - 1;
  }

  /** Moves past sealed zones that hold no match, and says whether there were any. */
  private boolean skipZones() {
    if (!filter.narrows() || !filter.subject().isEmpty()) {
      return false;
    }
    long before = readThrough;
    long sealed = log.sealedBy(trail.notes(Notes::lastCheckpoint));
    long first = ZoneMaps.following(readThrough);
    // A search with many matches stops at the first zone, so it reads no others.
    for (int limit : new int[] {1, ZONES_PER_READ}) {
      for (Zone zone : trail.notes(notes -> notes.zones(log.index, first, limit))) {
        if (filter.mayMatch(zone)) {
          return readThrough > before;
        }
        long end = Math.min(sealed, (zone.getNumber() + 1) * ZoneMaps.ENTRIES);
        readThrough = Math.max(readThrough, end);
      }
    }
    return readThrough > before;
  }
}

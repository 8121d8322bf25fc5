package dev.cenotaph.authority.proof;

import dev.cenotaph.authority.audit.v1.Zone;
import java.util.ArrayList;
import java.util.List;

/**
 * Builds the audit trail's zone maps. A zone is a fixed range of one log, and its summary lets a
 * search skip it if it can hold no match.
 */
final class ZoneMaps {
  static final int ENTRIES = 16_384;

  private final List<Zone.Builder> zones = new ArrayList<>();

  /** The zone that holds the entry after this position. */
  static long following(long position) {
    return position / ENTRIES;
  }

  /** Entries must come log by log, in order. */
  void add(Log log, Entry entry) {
    long number = following(entry.position() - 1);
    Zone.Builder zone = zones.isEmpty() ? null : zones.get(zones.size() - 1);
    if (zone == null || zone.getLog() != log.index || zone.getNumber() != number) {
      zone = Zone.newBuilder().setLog(log.index).setNumber(number).setEarliestMs(Long.MAX_VALUE);
      zones.add(zone);
    }
    zone.setEarliestMs(Math.min(zone.getEarliestMs(), entry.atMs()))
        .setLatestMs(Math.max(zone.getLatestMs(), entry.atMs()));
    if (!zone.getTypesList().contains(entry.type())) {
      zone.addTypes(entry.type());
    }
    if (!zone.getStoresList().contains(entry.store())) {
      zone.addStores(entry.store());
    }
  }

  List<Zone> build() {
    return zones.stream().map(Zone.Builder::build).toList();
  }
}

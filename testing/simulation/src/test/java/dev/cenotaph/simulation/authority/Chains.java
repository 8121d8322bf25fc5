package dev.cenotaph.simulation.authority;

import dev.cenotaph.authority.proof.Entry;
import dev.cenotaph.authority.proof.Log;
import dev.cenotaph.proof.Link;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/**
 * The hash of every prefix of each log, as the first member to apply it had it. Any member may sign
 * a checkpoint and any other may export what it covers, so all must render the very same lines.
 */
final class Chains {
  private final World world;
  private final Map<Log, List<String>> hashes = new EnumMap<>(Log.class);
  private boolean rivalsAllowed;

  Chains(World world) {
    this.world = world;
  }

  void allowRivals() {
    rivalsAllowed = true;
  }

  void forget() {
    hashes.clear();
  }

  /** One process's way along one log, from its start. */
  final class Walk {
    private final Log log;
    private String hash = "";
    private int position;

    Walk(Log log) {
      this.log = log;
    }

    long position() {
      return position;
    }

    void extend(List<Entry> entries) {
      List<String> known = hashes.computeIfAbsent(log, unused -> new ArrayList<>());
      for (Entry entry : entries) {
        Link link = new Link(hash);
        link.add(entry.line());
        hash = link.hash();
        if (position == known.size()) {
          known.add(hash);
        }
        position++;
        world.require(
            entry.position() == position && (rivalsAllowed || known.get(position - 1).equals(hash)),
            Promise.ONE_AUDIT_CHAIN,
            "the %s log was different before at %s",
            log,
            entry.json());
      }
    }
  }
}

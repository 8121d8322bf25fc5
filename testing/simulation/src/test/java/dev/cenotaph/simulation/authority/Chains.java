package dev.cenotaph.simulation.authority;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.proof.Entry;
import dev.cenotaph.authority.proof.Log;
import dev.cenotaph.proof.Link;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The hash of every prefix of each log, as the first member to apply it had it. Any member may sign
 * a checkpoint and any other may export what it covers, so all must render the very same lines.
 */
final class Chains {
  private final World world;
  private final Map<Log, List<String>> hashes = new EnumMap<>(Log.class);
  private final Map<Point, String> byHistory = new HashMap<>();
  private boolean rivalsAllowed;

  /** A position in a log, as the commands with this hash have left it. */
  private record Point(Log log, long history, int position) {}

  /** The commands that one process has applied, by which rival histories are told apart. */
  static final class History {
    private long hash;

    void add(ByteString command) {
      hash = 1_000_003 * hash + command.hashCode();
    }
  }

  Chains(World world) {
    this.world = world;
  }

  void allowRivals() {
    rivalsAllowed = true;
  }

  void forget() {
    hashes.clear();
    byHistory.clear();
  }

  /** One process's way along one log, from its start. */
  final class Walk {
    private final Log log;
    private final History history;
    private String hash = "";
    private int position;

    Walk(Log log, History history) {
      this.history = history;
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
      String before = byHistory.putIfAbsent(new Point(log, history.hash, position), hash);
      world.require(
          before == null || before.equals(hash),
          Promise.ONE_AUDIT_CHAIN,
          "the same commands gave another %s log before",
          log);
    }
  }
}

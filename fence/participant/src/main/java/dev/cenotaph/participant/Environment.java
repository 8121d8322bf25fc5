package dev.cenotaph.participant;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.audit.SpoolShipper;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything outside that a participant touches, apart from the engine.
 *
 * @param loops makes a new loop with the given name; the participant never closes one
 * @param engineLoop the loop on which the {@link Engine} is called
 * @param fenceDisk for the node's copy of the fence log, which it can always fetch again
 * @param spoolDisk for audit events not yet shipped; a restore must leave it alone
 * @param sharedSpool the spool on that disk, if the node keeps it open between participants
 * @param node null unless the node has several copies, which share these
 */
public record Environment(
    Function<String, Loop> loops,
    Loop engineLoop,
    Disk fenceDisk,
    Disk spoolDisk,
    AuthorityLink link,
    RandomGenerator random,
    MeterRegistry metrics,
    @Nullable SpoolShipper sharedSpool,
    @Nullable NodeParts node) {
  /** For a participant that is alone on its node, and opens the spool itself. */
  public Environment(
      Function<String, Loop> loops,
      Loop engineLoop,
      Disk fenceDisk,
      Disk spoolDisk,
      AuthorityLink link,
      RandomGenerator random,
      MeterRegistry metrics) {
    this(loops, engineLoop, fenceDisk, spoolDisk, link, random, metrics, null, null);
  }
}

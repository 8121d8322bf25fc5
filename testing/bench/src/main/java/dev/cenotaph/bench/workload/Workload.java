package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.Limits;
import dev.cenotaph.protocol.config.StoreSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A workload file. Times count from the end of warm-up. A section left out asks for nothing. */
public record Workload(
    long seed,
    double warmupS,
    double durationS,
    Topology topology,
    Subjects subjects,
    Preload preload,
    Writes writes,
    Reads reads,
    Erasures erasures,
    Workers workers,
    List<Fault> faults) {

  public Workload {
    checkArgument(warmupS >= 0, "warmup_s cannot be negative");
    checkArgument(durationS > 0, "duration_s must be above 0");
    checkArgument(subjects != null && writes != null, "a workload needs subjects and writes");
    topology =
        requireNonNullElse(topology, new Topology(3, Map.of(), 1, Topology.DEFAULT_MACHINES));
    preload = requireNonNullElse(preload, new Preload(0, 0, List.of()));
    reads = requireNonNullElse(reads, new Reads(0, 0));
    erasures = requireNonNullElse(erasures, new Erasures(0, 0, 0, List.of(), 0));
    workers = requireNonNullElse(workers, new Workers(0, 0, new Range(0, 0)));
    faults = List.copyOf(requireNonNullElse(faults, List.of()));
  }

  public static Workload read(Path file) {
    return Json.read(file, Workload.class);
  }

  /** This workload with each argument that is not null in place of the file's value. */
  public Workload with(
      @Nullable Long newSeed, @Nullable Double newDurationS, @Nullable Double writesPerS) {
    ObjectNode tree = Json.MAPPER.valueToTree(this);
    tree.put("seed", requireNonNullElse(newSeed, seed));
    tree.put("duration_s", requireNonNullElse(newDurationS, durationS));
    tree.withObjectProperty("writes").put("per_s", requireNonNullElse(writesPerS, writes.perS()));
    return Json.parse(tree.toString().getBytes(UTF_8), Workload.class);
  }

  public Workload withCopies(int copies) {
    ObjectNode tree = Json.MAPPER.valueToTree(this);
    tree.withObjectProperty("topology").put("copies", copies);
    return Json.parse(tree.toString().getBytes(UTF_8), Workload.class);
  }

  /** One load machine's part of this workload. The whales go to the first. */
  public Workload sliced(Slice slice) {
    checkArgument(faultsInTime().isEmpty(), "A sliced workload can list no faults");
    int parts = slice.count();
    return new Workload(
        seed + slice.index(),
        warmupS,
        durationS,
        topology,
        new Subjects(
            (int) slice.share(subjects.count),
            subjects.zipf,
            subjects.ids,
            (int) slice.share(subjects.alreadyErased),
            slice),
        new Preload(
            slice.share(preload.rows),
            preload.rowsPerTarget,
            slice.index() == 0 ? preload.whales : List.of()),
        new Writes(
            writes.perS / parts,
            writes.mix,
            writes.valueBytes,
            writes.blobBytes,
            (int) Math.max(1, slice.share(writes.clients)),
            writes.overwriteShare,
            writes.bursts,
            writes.staleShare),
        new Reads(reads.perS / parts, reads.erasedShare),
        new Erasures(
            erasures.perMin / parts,
            erasures.hotShare,
            erasures.duplicateShare,
            erasures.bursts.stream()
                .map(burst -> new ErasureBurst(burst.atS, (int) slice.share(burst.count)))
                .toList(),
            erasures.reopenShare),
        new Workers(
            (int) slice.share(workers.count), slice.share(workers.backlogJobs), workers.holdMs),
        faults);
  }

  /** The faults that begin before the run ends, which a shorter duration may leave fewer of. */
  public List<Fault> faultsInTime() {
    return faults.stream().filter(fault -> fault.atS() < durationS).toList();
  }

  /** The bursts of writes that begin before the run ends. */
  public List<WriteBurst> burstsInTime() {
    return writes.bursts.stream().filter(burst -> burst.atS < durationS).toList();
  }

  /**
   * How many nodes the cluster has.
   *
   * @param machines how many groups the nodes are dealt into, for faults that strike a whole group
   */
  public record Topology(
      Integer authorityNodes, Map<String, Integer> shards, Integer copies, Integer machines) {
    private static final int DEFAULT_MACHINES = 5;
    private static final int MOST_MACHINES = 10_000;

    public Topology {
      authorityNodes = requireNonNullElse(authorityNodes, 3);
      checkArgument(authorityNodes == 3 || authorityNodes == 5, "authority_nodes must be 3 or 5");
      shards = requireNonNullElse(shards, Map.of());
      copies = requireNonNullElse(copies, 1);
      checkArgument(copies == 1 || copies == StoreSpec.REPLICATED, "copies must be 1 or 3");
      machines = requireNonNullElse(machines, DEFAULT_MACHINES);
      checkArgument(
          machines >= authorityNodes && machines <= MOST_MACHINES,
          "machines must be from authority_nodes to %s, since no two of those share one",
          MOST_MACHINES);
    }
  }

  /** The form of subject ids. */
  public enum IdShape {
    @JsonProperty("sequential")
    SEQUENTIAL,
    @JsonProperty("uuid")
    UUID
  }

  /** The population. */
  public record Subjects(int count, double zipf, IdShape ids, int alreadyErased, Slice slice) {
    private static final int MOST = 2_000_000_000;

    public Subjects {
      checkArgument(count >= 1 && count <= MOST, "count must be 1 to %s", MOST);
      checkArgument(zipf >= 0, "zipf cannot be negative");
      checkArgument(
          alreadyErased >= 0 && alreadyErased < count, "already_erased must be below count");
      ids = requireNonNullElse(ids, IdShape.SEQUENTIAL);
      slice = requireNonNullElse(slice, Slice.WHOLE);
    }
  }

  /** The rows written before the run. */
  public record Preload(long rows, int rowsPerTarget, List<Whale> whales) {
    public Preload {
      checkArgument(rows >= 0 && rowsPerTarget >= 0, "a number of rows cannot be negative");
      whales = List.copyOf(requireNonNullElse(whales, List.of()));
    }
  }

  /** One subject with very many rows. */
  public record Whale(long rows, double eraseAtS) {
    public Whale {
      checkArgument(rows >= 0 && eraseAtS >= 0, "rows and erase_at_s cannot be negative");
    }
  }

  /** The clients' writes. */
  public record Writes(
      double perS,
      Map<String, Double> mix,
      Range valueBytes,
      Range blobBytes,
      Integer clients,
      double overwriteShare,
      List<WriteBurst> bursts,
      double staleShare) {
    public Writes {
      checkArgument(perS >= 0, "per_s cannot be negative");
      checkArgument(
          mix != null
              && mix.values().stream().allMatch(share -> share != null && share >= 0)
              && mix.values().stream().anyMatch(share -> share > 0),
          "mix needs a store with a share above 0, and no negative share");
      checkArgument(valueBytes != null, "value_bytes is missing");
      blobBytes = requireNonNullElse(blobBytes, valueBytes);
      checkArgument(
          valueBytes.max() <= Limits.VALUE_BYTES && blobBytes.max() <= Limits.BLOB_BYTES,
          "a value has at most %s bytes, and a blob %s",
          Limits.VALUE_BYTES,
          Limits.BLOB_BYTES);
      clients = requireNonNullElse(clients, 16);
      checkArgument(clients >= 1, "clients must be at least 1");
      checkShare("overwrite_share", overwriteShare);
      checkShare("stale_share", staleShare);
      bursts = List.copyOf(requireNonNullElse(bursts, List.of()));
    }
  }

  /** A time during which the write rate is multiplied. */
  public record WriteBurst(double atS, double forS, double factor) {
    public WriteBurst {
      checkArgument(atS >= 0 && forS >= 0 && factor >= 0, "a burst has no negative field");
    }
  }

  /** Reads of a subject's first page. */
  public record Reads(double perS, double erasedShare) {
    public Reads {
      checkArgument(perS >= 0, "per_s cannot be negative");
      checkShare("erased_share", erasedShare);
    }
  }

  /** The operators' requests. */
  public record Erasures(
      double perMin,
      double hotShare,
      double duplicateShare,
      List<ErasureBurst> bursts,
      double reopenShare) {
    public Erasures {
      checkArgument(perMin >= 0, "per_min cannot be negative");
      checkShare("hot_share", hotShare);
      checkShare("duplicate_share", duplicateShare);
      checkShare("reopen_share", reopenShare);
      bursts = List.copyOf(requireNonNullElse(bursts, List.of()));
    }
  }

  /** Many erasures requested at once. */
  public record ErasureBurst(double atS, int count) {
    public ErasureBurst {
      checkArgument(atS >= 0 && count >= 0, "a burst has no negative field");
    }
  }

  /** The workers on the queues. */
  public record Workers(int count, long backlogJobs, Range holdMs) {
    private static final long LARGE_BACKLOG = 1_000_000;

    public Workers {
      checkArgument(count >= 0 && backlogJobs >= 0, "count and backlog_jobs cannot be negative");
      holdMs = requireNonNullElse(holdMs, new Range(0, 0));
    }

    /** A large backlog is kept whole until the measured time begins. */
    public boolean startAfterWarmup() {
      return backlogJobs > LARGE_BACKLOG;
    }
  }

  private static void checkShare(String name, double share) {
    checkArgument(share >= 0 && share <= 1, "%s must be 0 to 1", name);
  }
}

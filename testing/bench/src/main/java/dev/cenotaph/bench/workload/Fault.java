package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Locale;

/** One entry of a workload's {@code faults}. It is undone after {@code forS}. */
public record Fault(double atS, @JsonProperty("do") Action action, String target, double forS) {
  /** What is done to the target. */
  public enum Action {
    @JsonProperty("kill")
    KILL,
    @JsonProperty("pause")
    PAUSE,
    @JsonProperty("isolate")
    ISOLATE,
    @JsonProperty("backup")
    BACKUP,
    @JsonProperty("restore")
    RESTORE,
    @JsonProperty("copy_disk")
    COPY_DISK,
    @JsonProperty("old_disk")
    OLD_DISK,
    @JsonProperty("empty_disk")
    EMPTY_DISK,
    @JsonProperty("destroy")
    DESTROY,
    @JsonProperty("restart")
    RESTART,
    @JsonProperty("split")
    SPLIT,
    @JsonProperty("drain")
    DRAIN;

    /** Whether it takes its target out of service. */
    public boolean disrupts() {
      return this != BACKUP && this != COPY_DISK && this != SPLIT && this != DRAIN;
    }

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Fault {
    checkArgument(action != null && target != null, "a fault needs \"do\" and \"target\"");
    checkArgument(atS >= 0 && forS >= 0, "at_s and for_s cannot be negative");
    checkArgument(
        forS == 0 || action.disrupts(), "split, drain, backup and copy_disk take no for_s");
  }
}

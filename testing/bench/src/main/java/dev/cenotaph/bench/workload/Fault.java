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

    public String label() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Fault {
    checkArgument(action != null && target != null, "a fault needs \"do\" and \"target\"");
    checkArgument(
        action != Action.SPLIT,
        "the fault %s is not supported, because shards cannot be split",
        action.label());
    checkArgument(atS >= 0 && forS >= 0, "at_s and for_s cannot be negative");
    checkArgument(
        forS == 0
            || (action != Action.BACKUP && action != Action.COPY_DISK && action != Action.DRAIN),
        "drain, backup and copy_disk take no for_s");
  }
}

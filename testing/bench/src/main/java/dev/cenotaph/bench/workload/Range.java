package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/** A log-uniform distribution, written {@code [min, max]}. */
public record Range(double min, double max) {
  public Range {
    checkArgument(0 <= min && min <= max, "a range needs 0 <= min <= max");
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Range of(double[] ends) {
    checkArgument(ends.length == 2, "a range is [min, max]");
    return new Range(ends[0], ends[1]);
  }

  @JsonValue
  List<Double> ends() {
    return List.of(min, max);
  }

  /** The value below which this fraction of the distribution lies. */
  public double at(double fraction) {
    // A logarithm cannot start at zero, so such a range is drawn one higher and moved back.
    double shift = min == 0 ? 1 : 0;
    return (min + shift) * StrictMath.pow((max + shift) / (min + shift), fraction) - shift;
  }
}

package dev.cenotaph.bench.measure;

import static dev.cenotaph.bench.measure.RunClock.US_PER_S;

import dev.cenotaph.bench.workload.Workload.WriteBurst;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Counts the writes acknowledged while one burst lasts. Times count from the end of warm-up. */
public final class BurstMeter {
  private final long fromUs;
  private final long toUs;
  private final LongAdder acknowledged = new LongAdder();
  private final Latencies answers = new Latencies();

  public BurstMeter(WriteBurst burst, double durationS) {
    fromUs = (long) (burst.atS() * US_PER_S);
    toUs = (long) (Math.min(durationS, burst.atS() + burst.forS()) * US_PER_S);
  }

  public void acknowledged(long atUs) {
    if (fromUs <= atUs && atUs < toUs) {
      acknowledged.increment();
    }
  }

  /** Notes how long one sending took to be accepted, without the retries before it. */
  public void accepted(long sentAtUs, long waitUs) {
    if (fromUs <= sentAtUs && sentAtUs < toUs) {
      answers.add(waitUs);
    }
  }

  public @Nullable Double answerMs(double percentile) {
    return answers.percentileMs(percentile);
  }

  public long endUs() {
    return toUs;
  }

  /** Null for a burst of no length. */
  public @Nullable Long writesPerS() {
    return toUs == fromUs ? null : acknowledged.sum() * US_PER_S / (toUs - fromUs);
  }
}

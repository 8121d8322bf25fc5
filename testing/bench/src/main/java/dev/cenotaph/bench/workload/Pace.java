package dev.cenotaph.bench.workload;

import dev.cenotaph.bench.workload.Workload.WriteBurst;
import java.util.List;
import java.util.stream.DoubleStream;

/** When each request of an open loop is due, whatever became of those before it. */
public final class Pace {
  private final double[] edgesS;
  private final double[] perS;
  private final double[] dueBefore;

  /** Bursts that overlap multiply. Times count from the end of warm-up. */
  public Pace(double basePerS, List<WriteBurst> bursts, double fromS, double toS) {
    edgesS =
        DoubleStream.concat(
                DoubleStream.of(fromS, toS),
                bursts.stream().flatMapToDouble(b -> DoubleStream.of(b.atS(), b.atS() + b.forS())))
            .filter(edge -> edge >= fromS && edge <= toS)
            .sorted()
            .distinct()
            .toArray();
    perS = new double[edgesS.length - 1];
    dueBefore = new double[edgesS.length];
    for (int i = 0; i < perS.length; i++) {
      perS[i] = basePerS;
      for (WriteBurst burst : bursts) {
        if (burst.atS() <= edgesS[i] && edgesS[i] < burst.atS() + burst.forS()) {
          perS[i] *= burst.factor();
        }
      }
      dueBefore[i + 1] = dueBefore[i] + perS[i] * (edgesS[i + 1] - edgesS[i]);
    }
  }

  public long requests() {
    return (long) Math.ceil(dueBefore[perS.length]);
  }

  public double peakPerS() {
    return DoubleStream.of(perS).max().orElse(0);
  }

  /** When the request with this number, from 0 and below {@link #requests}, is due. */
  public double dueS(long request) {
    int i = 0;
    while (request >= dueBefore[i + 1]) {
      i++;
    }
    return edgesS[i] + (request - dueBefore[i]) / perS[i];
  }
}

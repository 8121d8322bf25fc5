package dev.cenotaph.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Map;
import java.util.SplittableRandom;

/** Draws stores by their shares. */
public final class Mix {
  private final int[] stores;
  private final double[] sharesThrough;

  public Mix(Map<String, Double> shares, Stores all) {
    stores = new int[shares.size()];
    sharesThrough = new double[shares.size()];
    int i = 0;
    double sum = 0;
    for (Map.Entry<String, Double> share : shares.entrySet()) {
      stores[i] = all.number(share.getKey());
      checkArgument(
          all.primary(stores[i]) == stores[i],
          "writes.mix names %s, but a replica takes no writes",
          share.getKey());
      sum += share.getValue();
      sharesThrough[i++] = sum;
    }
  }

  public int draw(SplittableRandom random) {
    double point = random.nextDouble(sharesThrough[stores.length - 1]);
    int i = 0;
    while (point >= sharesThrough[i]) {
      i++;
    }
    return stores[i];
  }
}

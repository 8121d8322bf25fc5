package dev.cenotaph.authority;

import com.google.common.collect.Maps;
import dev.cenotaph.authority.state.ShardBook;
import dev.cenotaph.authority.state.StateSource;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.v1.ShardState;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The shard map that this node has applied, as series for each store in service. */
final class ShardMeters {
  private final MeterRegistry meters;
  private final Map<String, List<Meter>> byStore = new HashMap<>();
  private volatile @Nullable ShardBook book;

  private ShardMeters(MeterRegistry meters) {
    this.meters = meters;
  }

  static void bind(StateSource state, MeterRegistry meters) {
    ShardMeters shards = new ShardMeters(meters);
    Runnable look = () -> state.read(View::shards).ifPresent(shards::show);
    state.watch(look);
    look.run();
  }

  @SuppressWarnings("ReferenceEquality")
  private synchronized void show(ShardBook now) {
    if (now == book) {
      return;
    }
    book = now;
    Map<String, List<Meter>> retired =
        Maps.filterKeys(byStore, store -> !now.stores().containsKey(store));
    retired.values().forEach(series -> series.forEach(meters::remove));
    retired.clear();
    now.stores().keySet().forEach(store -> byStore.computeIfAbsent(store, s -> register(now, s)));
  }

  private List<Meter> register(ShardBook now, String store) {
    List<Meter> made = new ArrayList<>();
    made.add(
        FunctionCounter.builder("cenotaph.shard.takeovers", this, self -> self.takeovers(store))
            .description("Times that another copy has become the primary of one of the shards")
            .tag("store", store)
            .register(meters));
    for (ShardState first : now.states(store)) {
      Series shard = new Series(store, first.getShard(), made);
      shard.add(
          "has.primary", "1 while a copy is its primary", s -> s.getPrimary().isEmpty() ? 0 : 1);
      shard.add(
          "stopped",
          "1 while too much is lost for any copy to take over",
          s -> s.getStoppedBecause().isEmpty() ? 0 : 1);
      shard.add("copies", "The copies that it should have", ShardState::getCopiesCount);
      shard.add(
          "copies.in.sync",
          "The copies that are in sync",
          s -> s.getCopiesList().stream().filter(c -> ShardBook.inSync(s, c.getNode())).count());
    }
    return made;
  }

  private double takeovers(String store) {
    ShardBook now = book;
    return now == null ? 0 : now.takeovers(store);
  }

  private final class Series {
    private final String store;
    private final int shard;
    private final List<Meter> made;

    Series(String store, int shard, List<Meter> made) {
      this.store = store;
      this.shard = shard;
      this.made = made;
    }

    void add(String name, String description, ToLongFunction<ShardState> value) {
      made.add(
          Gauge.builder("cenotaph.shard." + name, () -> read(value))
              .description(description)
              .tags(Tags.of("store", store, "shard", Integer.toString(shard)))
              .register(meters));
    }

    private long read(ToLongFunction<ShardState> value) {
      ShardBook now = book;
      return now == null ? 0 : value.applyAsLong(now.state(store, shard));
    }
  }
}

package dev.cenotaph.simulation.store;

import dev.cenotaph.protocol.v1.ShardState;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.world.World;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** The machines of one shard, and the newest state that the authority has for it. */
public final class SimShard {
  /** A moment in a takeover or a change of the in-sync set, at which a fault can be aimed. */
  public enum Step {
    CLAIM_SENT,
    SEAL_SENT,
    SEAL_ANSWERED,
    HAND_OVER_SENT,
    GREETING_SENT,
    SET_PROPOSED,
    SET_ACCEPTED,
    SEED_ASKED
  }

  /** Hears what the copies do, at the moment that they do it. */
  public interface Observer {
    /** A client is about to be told that the row is stored. */
    void confirmed(Row row);

    /** A record is on its way into some engine. */
    void committed(long offset, Row row);

    /** A process has started. */
    void opened(StoreHost copy, boolean withLog);

    /** A fault has emptied the disk of its log, put an old one back, or left the log no data. */
    void tamperedWith(StoreHost copy);
  }

  private final World world;
  private final List<StoreHost> copies = new ArrayList<>();
  private final Map<Step, Consumer<StoreHost>> traps = new EnumMap<>(Step.class);
  private final List<Dam> dams = new ArrayList<>();
  private ShardState state = ShardState.getDefaultInstance();
  private Observer observer;
  private boolean lossAccepted;

  public SimShard(World world, Authorities authorities, String store, int number) {
    this.world = world;
    authorities.observe(view -> heard(view.shards().state(store, number)));
  }

  public void add(StoreHost copy) {
    copies.add(copy);
    copy.join(this);
  }

  public List<StoreHost> copies() {
    return copies;
  }

  public StoreHost copy(String node) {
    return copies.stream().filter(copy -> copy.name().equals(node)).findFirst().orElseThrow();
  }

  public ShardState state() {
    return state;
  }

  /** The copy that the authority last accepted as the primary, or else the first. */
  public StoreHost lastPrimary() {
    return state.getInSyncCount() == 0 ? copies.get(0) : copy(state.getInSync(0).getNode());
  }

  /** What a client's map says, which is sometimes wrong. */
  public StoreHost guessPrimary() {
    return world.chance(0.9) ? lastPrimary() : world.pick(copies);
  }

  public void observe(Observer newObserver) {
    observer = newObserver;
  }

  Observer observer() {
    return observer;
  }

  /** Runs the trap once, in the task in which any copy next takes the step. */
  public void at(Step step, Consumer<StoreHost> trap) {
    traps.put(step, trap);
  }

  void took(Step step, StoreHost by) {
    world.note("step: " + step, by);
    Consumer<StoreHost> trap = traps.remove(step);
    if (trap != null) {
      trap.accept(by);
    }
  }

  public Dam dam(Predicate<Dam.Passage> blocks) {
    var dam = new Dam(blocks);
    dams.add(dam);
    return dam;
  }

  public void openDams() {
    List.copyOf(dams).forEach(Dam::open);
    dams.clear();
  }

  /** Runs {@code onward} once no dam is in the way. */
  void pass(Dam.Passage passage, Runnable onward) {
    for (Dam dam : dams) {
      if (dam.holds(passage, () -> pass(passage, onward))) {
        return;
      }
    }
    onward.run();
  }

  public boolean lossAccepted() {
    return lossAccepted;
  }

  public void acceptLoss(StoreHost on) {
    world.note("state: loss accepted", on);
    lossAccepted = true;
    on.program().copyLog().acceptLoss();
  }

  private void heard(ShardState newer) {
    if (newer.getVersion() > state.getVersion()) {
      state = newer;
      world.note("shard's state", newer);
      if (newer.getEpoch() > 0 && !newer.getPrimary().isEmpty()) {
        took(Step.SET_ACCEPTED, lastPrimary());
      }
    }
  }
}

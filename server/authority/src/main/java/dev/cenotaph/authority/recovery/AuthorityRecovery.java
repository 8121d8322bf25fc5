package dev.cenotaph.authority.recovery;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import dev.cenotaph.authority.replication.LogPosition;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Place;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.authority.state.v1.Register;
import dev.cenotaph.http.NodeLock;
import dev.cenotaph.protocol.config.NodeConfig;
import dev.cenotaph.protocol.config.NodeSpec;
import dev.cenotaph.protocol.config.StoreSpec;
import dev.cenotaph.protocol.v1.ShardState;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the authority on one stopped node, from the surviving disks, a backup if there is one,
 * and the stores' copies of the fence log and the shard map. The steps are {@link #prepare}, {@link
 * #commit}, the node's start, and {@link #admit}. Only the commit changes anything; to be cut short
 * at any point is safe, and so is beginning again.
 */
public final class AuthorityRecovery implements Closeable {
  /**
   * How far a recovery advances terms, indexes and revisions. It is more than any lost node can be
   * ahead of the survivors.
   */
  private static final long LEAP = 1L << 40;

  /**
   * The numbers also rise with the clock, by one LEAP every 12 days, so that a recovery outranks an
   * earlier one that it knows nothing of.
   */
  private static final long NUMBERS_PER_MS = 1000;

  /**
   * What the operator asked for.
   *
   * @param lost nodes of either kind that are gone for good
   * @param overruled nodes, or "backup", whose fence logs are not to be followed
   */
  public record Order(
      String by, @Nullable Path backup, SortedSet<String> lost, SortedSet<String> overruled) {}

  private record Prepared(
      RecoveryPeers.Survey survey, Image state, Image audit, LogPosition position) {}

  private final NodeConfig config;
  private final Order order;
  private final RecoveryPeers peers;
  private final Closer onDisk = Closer.create();
  private @Nullable Prepared prepared;

  public AuthorityRecovery(NodeConfig config, Order order) {
    checkArgument(config.self().store() == null, "%s is no authority node", config.name());
    checkArgument(!order.lost.contains(config.name()), "%s cannot be lost", config.name());
    this.config = config;
    this.order = order;
    peers = new RecoveryPeers(config, order.lost);
  }

  /** Runs every check, and builds the new state aside. */
  public Report prepare() throws IOException {
    onDisk.register(NodeLock.acquire(config));
    RecoveryPeers.Survey survey = peers.survey();
    Images images = onDisk.register(new Images(config));
    images.addOwnDisk();
    survey.members().keySet().forEach(member -> images.addSurvivor(member, peers));
    Long backupTakenAtMs = order.backup == null ? null : images.addBackup(order.backup);
    if (images.all().stream().noneMatch(this::followed)) {
      images.addEmpty();
    }
    List<Chain> copies = ImmutableList.copyOf(Iterables.concat(images.all(), survey.stores()));
    SurvivingTokens survivingTokens = new SurvivingTokens(config, images.all(), survey.stores());
    List<ShardState> shards = knownShards(images.all(), survey.stores());
    List<Register> stores =
        new SurvivingLayout(
                config.cluster().stores(),
                images.all().stream().flatMap(image -> image.view().stores().stream()).toList(),
                shards,
                survivingTokens.newcomers())
            .stores();
    checkNames(stores, copies);
    List<Image> candidates = images.all().stream().filter(this::followed).toList();
    Image state =
        Collections.max(
            candidates,
            comparingLong(Image::length).thenComparingLong(image -> image.view().revision()));
    Image audit = Collections.max(candidates, comparingLong(Image::auditIndex));
    long highest =
        LongStream.concat(
                images.all().stream().mapToLong(Image::highestNumber),
                shards.stream().mapToLong(ShardState::getVersion))
            .max()
            .orElseThrow();
    long number = Math.max(highest, System.currentTimeMillis() * NUMBERS_PER_MS) + LEAP;

    long kept = state.length();
    registerForgotten(state, stores);
    Chain longest = mergeFences(state, copies);
    beginEra(state, survey, Recover.newBuilder().setRevision(number).addAllKnownShards(shards));
    survivingTokens.revokeAgain(state, order.by);
    Report report =
        new Report(
            state.name(),
            audit.name(),
            longest.name(),
            kept,
            state.length() - kept,
            backupTakenAtMs);
    audit.record(report.toAction(order));
    audit.replaceKey(order.by);
    prepared = new Prepared(survey, state, audit, new LogPosition(number, number));
    return report;
  }

  /** Makes the prepared state the node's, and unlocks its folders. */
  public void commit() throws IOException {
    Prepared ready = prepared();
    if (!peers.survey().sameAs(ready.survey)) {
      throw new RecoveryRefusedException("a node restarted or took a fence meanwhile; try again");
    }
    // The audit log goes first, so that no crash can leave a recovery without its record.
    ready.audit.seedAudit(config, ready.position);
    ready.state.seedFences(config, ready.position);
    onDisk.close();
  }

  /**
   * Lets this node, once started, and the surveyed nodes pass their start-up gates without hearing
   * from the lost nodes. That is safe because none has taken part in Raft since the new state
   * began, so none can have forgotten an entry or a vote.
   */
  public void admit() {
    Prepared ready = prepared();
    peers.admit(config.name(), peers.awaitOwnBoot(), ready.position);
    ready.survey.members().forEach((name, boot) -> peers.admit(name, boot, ready.position));
  }

  private boolean followed(Chain copy) {
    return !order.overruled.contains(copy.name());
  }

  private static List<ShardState> knownShards(List<Image> images, List<StoreCopy> stores) {
    Stream<ShardState> onDisks =
        images.stream()
            .flatMap(image -> image.view().shards().stores().values().stream())
            .flatMap(store -> store.getStatesList().stream());
    return Stream.concat(onDisks, stores.stream().flatMap(StoreCopy::known)).distinct().toList();
  }

  /** Nodes that are missing from the configuration may hold fences too. */
  private void checkNames(List<Register> stores, List<Chain> copies) {
    Set<String> known = new HashSet<>();
    config.cluster().nodes().stream().map(NodeSpec::name).forEach(known::add);
    List<String> problems = new ArrayList<>();
    for (Register store : stores) {
      for (Place place : store.getPlacesList()) {
        String node = store.getStore() + "-" + place.getNode();
        if (known.add(node) && !order.lost.contains(node)) {
          problems.add(node + " is registered but not configured; add it, or use --lost");
        }
      }
    }
    order.lost.forEach(name -> checkArgument(known.contains(name), "No node is named %s", name));
    Set<String> read = new LinkedHashSet<>(Lists.transform(copies, Chain::name));
    order.overruled.forEach(
        name -> checkArgument(read.contains(name), "Only %s can be overruled, not %s", read, name));
    RecoveryRefusedException.throwIfAny(problems);
  }

  /** Merges the copies of the fence log into the state, and returns the longest. */
  private Chain mergeFences(Image state, List<Chain> copies) {
    Chain longest = Merge.longest(copies.stream().filter(this::followed).toList());
    Merge.extend(state, longest);
    Map<Chain, Long> overruled =
        Maps.toMap(Iterables.filter(copies, copy -> !followed(copy)), state::sharedWith);
    overruled.forEach((copy, shared) -> Merge.eraseAgain(state, copy, shared));
    return longest;
  }

  /**
   * Registers the stores and copies that the state has forgotten. This comes before any fence is
   * added, because an erasure that precedes every store would be complete at once.
   */
  private void registerForgotten(Image state, List<Register> stores) {
    View before = state.view();
    for (Register store : stores) {
      Change.Builder change = Change.newBuilder().setBy(order.by);
      if (!before.shards().states(store.getStore()).isEmpty()) {
        state.apply(change.setAddCopies(store));
      } else if (!before.isRetired(store.getStore())) {
        state.apply(change.setRegister(store));
      }
    }
  }

  private void beginEra(Image state, RecoveryPeers.Survey survey, Recover.Builder recover) {
    for (StoreSpec store : config.cluster().stores()) {
      if (store.lease() != null) {
        int leaseMs = Math.toIntExact(store.lease().length().toMillis());
        config.cluster().nodesOf(store.name()).forEach(n -> recover.putLeasesMs(n.name(), leaseMs));
      }
    }
    for (StoreCopy copy : survey.stores()) {
      recover.addRunning(copy.status());
      String node = config.cluster().node(copy.name()).identity();
      if (copy.status().getLeaseMs() > recover.getLeasesMsOrDefault(node, 0)) {
        recover.putLeasesMs(node, copy.status().getLeaseMs());
      }
    }
    state.apply(Change.newBuilder().setBy(order.by).setRecover(recover));
  }

  private Prepared prepared() {
    return requireNonNull(prepared, "The recovery is not prepared");
  }

  @Override
  public void close() throws IOException {
    peers.close();
    onDisk.close();
  }
}

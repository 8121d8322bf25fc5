package dev.cenotaph.protocol.config;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import dev.cenotaph.protocol.ShardMap;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One store. Its nodes are named {@code NAME-0}, {@code NAME-1} and so on.
 *
 * @param primary the store that this one replicates, if it is a replica
 * @param lease null for the default, in which every request waits for a barrier
 * @param copies of each shard: 1 or 3, and 0 for 1
 * @param nodes 0 for as many as it has shards or copies, whichever is more
 * @param roster null until a node has been added or drained
 */
public record StoreSpec(
    String name,
    StoreKind kind,
    int shards,
    @Nullable String primary,
    @Nullable Lease lease,
    Schedule schedule,
    int copies,
    @JsonInclude(Include.NON_DEFAULT) int nodes,
    @JsonInclude(Include.NON_NULL) @Nullable Roster roster) {
  public static final int REPLICATED = 3;

  private static final Pattern NUMBER_OF_NODE = Pattern.compile("-[0-9]+$");

  private static final String REPLACE_IT =
      "Add a store with three copies, have the app write its rows there, and retire this one";

  public StoreSpec(
      String name,
      StoreKind kind,
      int shards,
      @Nullable String primary,
      @Nullable Lease lease,
      Schedule schedule,
      int copies,
      int nodes) {
    this(name, kind, shards, primary, lease, schedule, copies, nodes, null);
  }

  public StoreSpec(
      String name,
      StoreKind kind,
      int shards,
      @Nullable String primary,
      @Nullable Lease lease,
      Schedule schedule) {
    this(name, kind, shards, primary, lease, schedule, 1, 0);
  }

  public StoreSpec(String name, StoreKind kind, int shards, @Nullable String primary) {
    this(name, kind, shards, primary, null);
  }

  public StoreSpec(
      String name, StoreKind kind, int shards, @Nullable String primary, @Nullable Lease lease) {
    this(name, kind, shards, primary, lease, Schedule.DEFAULT);
  }

  public StoreSpec {
    checkArgument(
        name != null && isName(name),
        "a store's name is up to 48 lower-case letters, digits and hyphens, and not"
            + " \"authority\": %s",
        name);
    checkArgument(kind != null, "store %s needs a kind", name);
    checkArgument(shards >= 1, "store %s needs at least one shard", name);
    schedule = Objects.requireNonNullElse(schedule, Schedule.DEFAULT);
    copies = copies == 0 ? 1 : copies;
    checkArgument(
        copies == 1 || copies == REPLICATED,
        "store %s may have 1 or 3 copies, not %s",
        name,
        copies);
    checkArgument(
        mayHaveCopies(kind, primary) || copies == 1,
        "store %s is a replica or external, so it has one copy",
        name);
    checkArgument(
        kind != StoreKind.EXTERNAL || nodes == 0 || nodes == shards,
        "store %s is external, so it has one node for each shard",
        name);
    checkArgument(
        nodes == 0 || (nodes >= copies && nodes <= shards * copies),
        "store %s needs %s to %s nodes, not %s",
        name,
        copies,
        shards * copies,
        nodes);
    nodes = nodes == Math.max(shards, copies) ? 0 : nodes;
  }

  public static boolean isName(String text) {
    return text.matches("[a-z][a-z0-9-]{0,47}") && !text.equals("authority");
  }

  private static boolean mayHaveCopies(StoreKind kind, @Nullable String primary) {
    return primary == null && kind != StoreKind.EXTERNAL;
  }

  /** Whether the store can have three copies, which a replica and an external store cannot. */
  public boolean mayHaveCopies() {
    return mayHaveCopies(kind, primary);
  }

  /**
   * Throws if the store takes writes on its only copy and has a lease. A second process on that
   * copy's folders would lack what the first confirmed until its lease ended.
   */
  public StoreSpec checkLease() {
    checkArgument(
        lease == null || copies == REPLICATED || !mayHaveCopies(),
        "%s takes writes and has one copy, so it cannot have a lease. Remove the lease, or give the"
            + " store three copies",
        name);
    return this;
  }

  public StoreSpec with(@Nullable Lease chosen) {
    return new StoreSpec(name, kind, shards, primary, chosen, schedule, copies, nodes, roster);
  }

  public StoreSpec on(Schedule chosen) {
    return new StoreSpec(name, kind, shards, primary, lease, chosen, copies, nodes, roster);
  }

  public StoreSpec withCopies(int newCopies, int newNodes) {
    return new StoreSpec(name, kind, shards, primary, lease, schedule, newCopies, newNodes, roster);
  }

  public StoreSpec withRoster(UnaryOperator<Roster> change) {
    Roster changed = change.apply(changes());
    return new StoreSpec(
        name,
        kind,
        shards,
        primary,
        lease,
        schedule,
        copies,
        nodes,
        changed.equals(Roster.UNCHANGED) ? null : changed);
  }

  public Roster changes() {
    return Objects.requireNonNullElse(roster, Roster.UNCHANGED);
  }

  /** The numbers of the nodes that it has now. */
  public List<Integer> nodeNumbers() {
    return IntStream.range(0, nextNode())
        .boxed()
        .filter(node -> !changes().removed().contains(node))
        .toList();
  }

  /** The number that the next node to be added gets. */
  public int nextNode() {
    return nodeCount() + changes().added();
  }

  /** Throws unless {@code raised} has three copies to this one's one, and moves none. */
  public void checkRaisedTo(StoreSpec raised) {
    checkArgument(
        roster == null,
        "%s cannot be raised, since nodes have been added to it or drained. %s",
        name,
        REPLACE_IT);
    checkArgument(
        copies < raised.copies,
        "%s has %s of each shard on %s nodes, and only one copy can be raised to three",
        name,
        copies == 1 ? "one copy" : "three copies",
        nodeCount());
    checkArgument(
        raised.nodeCount() >= nodeCount()
            && IntStream.range(0, shards)
                .allMatch(shard -> raised.nodesOf(shard).get(0).equals(nodesOf(shard).get(0))),
        "%s cannot have %s nodes, since that would move shards from the %s that it has. %s",
        name,
        raised.nodeCount(),
        nodeCount(),
        nodeCount() < REPLICATED ? REPLACE_IT : "Keep that number of nodes");
  }

  /**
   * Whether this replica's node may hold a shard. Any may, unless it was laid out with one other
   * shard, for which alone its primary's nodes trust it.
   */
  public boolean mayFollow(int node, int shard) {
    return nodeCount() < shards || node >= shards || node == shard % shards;
  }

  /** How many nodes it was laid out with. */
  public int nodeCount() {
    return nodes == 0 ? Math.max(shards, copies) : nodes;
  }

  /**
   * The numbers of the nodes that hold a shard until it moves, beginning with the one that first
   * leads it. Raising the copies, with no fewer nodes than shards, leaves each shard's first copy
   * where it is.
   */
  public List<Integer> nodesOf(int shard) {
    int count = nodeCount();
    // The step is just large enough for the last shard's last copy to reach the last node.
    int step = Math.max(1, (count - shards + 1) / 2);
    return IntStream.range(0, copies).mapToObj(copy -> (shard + copy * step) % count).toList();
  }

  /** The name of the node that first leads a shard, or the one that the shard was split from. */
  public String firstNodeOf(int shard) {
    return nodeName(nodesOf(shard % shards).get(0));
  }

  /** The shards of which a node is laid out with a copy, in order. */
  public List<Integer> shardsOn(int node) {
    return IntStream.range(0, shards).filter(s -> nodesOf(s).contains(node)).boxed().toList();
  }

  /**
   * Who owns each subject, as configured. The authority refuses a node whose map is not its own.
   */
  public ShardMap shardMap() {
    return new ShardMap(shards);
  }

  /** A node's name is its store's, a hyphen and a number. */
  public static String storeOfNode(String node) {
    return NUMBER_OF_NODE.matcher(node).replaceFirst("");
  }

  public String nodeName(int number) {
    return name + "-" + number;
  }
}

package dev.cenotaph.simulation.authority;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.protocol.v1.AuthorityMember;
import dev.cenotaph.protocol.v1.MemberList;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The authority's machines and its two groups. */
public final class Authorities {
  private final ClusterMap map;
  private final RaftGroup fences;
  private final RaftGroup audit;
  private final Chains chains;
  private final List<AuthorityHost> hosts = new ArrayList<>();
  private final Membership first;
  private final Map<String, SavedList> storesLists = new HashMap<>();
  private Membership newest;
  private boolean mayShrink;
  private Consumer<View> observer = view -> {};

  public Authorities(World world, ClusterMap map, int members) {
    this.map = map;
    List<String> names = IntStream.range(0, members).mapToObj(i -> "authority-" + i).toList();
    fences = new RaftGroup(world, "fence");
    audit = new RaftGroup(world, "audit");
    chains = new Chains(world);
    first = configured(names);
    newest = first;
    names.forEach(name -> hosts.add(new AuthorityHost(world, name, this, first)));
  }

  private static Membership configured(List<String> names) {
    return new Membership(
        MemberList.newBuilder()
            .addAllMembers(Lists.transform(names, Authorities::describe))
            .build());
  }

  public static AuthorityMember describe(String name) {
    return AuthorityMember.newBuilder().setName(name).setRpc(name).build();
  }

  /** The newest list that any member has applied. */
  public Membership members() {
    return newest;
  }

  /** Whether the members have ever begun to change. */
  boolean reshaped() {
    return newest.version() > 1;
  }

  public void expectChanges() {
    mayShrink = true;
  }

  /** Starts a machine for a node that is to be added. */
  public AuthorityHost addHost() {
    String name = "authority-" + hosts.size();
    List<String> names = Stream.concat(newest.names().stream(), Stream.of(name)).toList();
    AuthorityHost host = new AuthorityHost(fences.world(), name, this, configured(names));
    hosts.add(host);
    host.start();
    return host;
  }

  public AuthorityHost host(String name) {
    return hosts.stream().filter(host -> host.name().equals(name)).findFirst().orElseThrow();
  }

  SavedList listOfStore(String host) {
    return storesLists.computeIfAbsent(host, any -> new SavedList(first));
  }

  /** Leaves a store's next process with only the members in its configuration. */
  public void loseListOfStore(String host) {
    storesLists.remove(host);
  }

  public ClusterMap map() {
    return map;
  }

  /** Removed members too, which here never end by themselves. */
  public List<AuthorityHost> hosts() {
    return hosts;
  }

  public RaftGroup fences() {
    return fences;
  }

  public RaftGroup audit() {
    return audit;
  }

  /** The observer is shown each state that any member reaches, old ones included. */
  public void observe(Consumer<View> newObserver) {
    observer = observer.andThen(newObserver);
  }

  void reached(View view) {
    if (view.controls().members().version() > newest.version()) {
      newest = view.controls().members();
    }
    observer.accept(view);
  }

  /** See {@link RaftGroup#allowRivals}. A rival history has chains of its own. */
  public void allowRivals() {
    fences().allowRivals();
    audit().allowRivals();
    chains.allowRivals();
  }

  Chains chains() {
    return chains;
  }

  /** Keeps an image of every member's disks, as a snapshot of their volumes would. */
  public void takeImages() {
    hosts.forEach(AuthorityHost::takeImage);
  }

  /** Puts every member back on its image, so that all that was committed since is lost. */
  public void rollBack(Duration downtime) {
    hosts.forEach(host -> host.forget(false, downtime));
    fences.forgetCommitted();
    audit.forgetCommitted();
    chains.forget();
  }

  /** Starts every member, all of which are down, on a recovered state. */
  public void replaceFences(List<ByteString> commands) {
    fences.forgetCommitted();
    chains.forget();
    hosts.forEach(host -> host.replaceFences(commands));
    hosts.forEach(AuthorityHost::start);
  }

  /** Whether the host can lose its disks and leave a majority that has lost nothing. */
  public boolean canSpare(AuthorityHost victim) {
    List<String> voters = newest.allNames();
    long forgetful =
        voters.stream().map(this::host).filter(host -> host == victim || host.forgetful()).count();
    // A change may shrink the authority to its fewest members before the host has caught up.
    return !voters.contains(victim.name())
        || 2 * forgetful < (mayShrink ? Membership.FEWEST : voters.size());
  }
}

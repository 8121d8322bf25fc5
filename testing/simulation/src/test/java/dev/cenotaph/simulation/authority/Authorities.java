package dev.cenotaph.simulation.authority;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.protocol.config.ClusterMap;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The authority's machines and its two groups. */
public final class Authorities {
  private final ClusterMap map;
  private final RaftGroup fences;
  private final RaftGroup audit;
  private final Chains chains;
  private final List<AuthorityHost> hosts;
  private Consumer<View> observer = view -> {};

  public Authorities(World world, ClusterMap map, int members) {
    this.map = map;
    List<String> names = IntStream.range(0, members).mapToObj(i -> "authority-" + i).toList();
    fences = new RaftGroup(world, "fence", names);
    audit = new RaftGroup(world, "audit", names);
    chains = new Chains(world);
    hosts = names.stream().map(name -> new AuthorityHost(world, name, this)).toList();
  }

  public ClusterMap map() {
    return map;
  }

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
    observer = newObserver;
  }

  void reached(View view) {
    observer.accept(view);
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
    return hosts.stream().filter(host -> host != victim && !host.forgetful()).count()
        >= fences.majority();
  }
}

package dev.cenotaph.simulation.authority;

import com.google.protobuf.ByteString;
import dev.cenotaph.protocol.members.Membership;
import dev.cenotaph.simulation.world.Address;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** An authority machine. */
public final class AuthorityHost extends Host {
  record Disks(RaftDisk fences, RaftDisk audit, SavedList members) {
    static Disks empty(SavedList members) {
      return new Disks(new RaftDisk(), new RaftDisk(), members);
    }

    Disks afterCrash() {
      return new Disks(fences.afterCrash(), audit.afterCrash(), members.copy());
    }
  }

  private static final long RECOVERED_TERM = 1_000_000;

  private final Authorities all;
  private final List<Disks> images = new ArrayList<>();
  private Disks disks;
  private AuthorityProcess program;
  private boolean forgetful;

  AuthorityHost(World world, String name, Authorities all, Membership configured) {
    super(world, name);
    disks = Disks.empty(new SavedList(configured));
    this.all = all;
  }

  public Address<AuthorityProcess> address() {
    return new Address<>(name(), () -> program);
  }

  public AuthorityProcess program() {
    return program;
  }

  /** Keeps an image of the disks, to come back to later. */
  public void takeImage() {
    images.add(disks.afterCrash());
  }

  /** Crashes, and comes back with an earlier image of its disks or with empty ones. */
  public void forget(boolean everything, Duration downtime) {
    crash(downtime);
    disks =
        everything || images.isEmpty()
            ? Disks.empty(disks.members.lost())
            : world.pick(images).afterCrash();
    forgetful = true;
  }

  /** The fence group's log, as a crash at this moment would leave it. */
  public SurvivingLog fenceLog() {
    return SurvivingLog.of(disks.fences.afterCrash().log);
  }

  /** For a host that is down. */
  void replaceFences(List<ByteString> commands) {
    RaftDisk fresh = new RaftDisk();
    fresh.term = RECOVERED_TERM;
    commands.forEach(
        command ->
            fresh.log.add(
                new RaftDisk.Entry(RECOVERED_TERM, command, Seats.of(all.members().names()))));
    fresh.synced = commands.size();
    disks = new Disks(fresh, disks.audit, disks.members);
  }

  /** Whether it has lost data, and has not yet got it back from the others. */
  boolean forgetful() {
    // The disks are looked at too, so that a gate that opens early cannot excuse itself.
    boolean restored = all.fences().isCurrent(disks.fences) && all.audit().isCurrent(disks.audit);
    forgetful &= !(restored && process().alive() && program.caughtUp());
    return forgetful;
  }

  @Override
  protected void boot(SimProcess fresh) {
    program = new AuthorityProcess(all, fresh, disks);
  }

  @Override
  protected void losePower() {
    disks = disks.afterCrash();
  }
}

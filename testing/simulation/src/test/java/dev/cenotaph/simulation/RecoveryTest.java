package dev.cenotaph.simulation;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.recovery.RecoveryRefusedException;
import dev.cenotaph.authority.recovery.Ruling;
import dev.cenotaph.authority.recovery.SimRecovery;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Control;
import dev.cenotaph.authority.state.v1.Outcome;
import dev.cenotaph.authority.state.v1.Recover;
import dev.cenotaph.protocol.Generations;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.authority.AuthorityHost;
import dev.cenotaph.simulation.authority.AuthorityProcess;
import dev.cenotaph.simulation.authority.SurvivingLog;
import dev.cenotaph.simulation.clients.Operator;
import dev.cenotaph.simulation.world.Promise;
import dev.cenotaph.simulation.world.World;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The whole authority is lost under the usual workload. It is recovered from the stores, a backup
 * and whichever disks survive, as they were or from an earlier moment. The workload then goes on,
 * and every promise is judged across the recovery. The property {@code recovery.seeds} runs more
 * seeds.
 */
class RecoveryTest {
  private static final Duration DOWN_FOR_GOOD = Duration.ofHours(1);

  @TempDir Path dir;
  private Simulation run;
  private World world;
  private Authorities authorities;
  private SurvivingLog backup;
  private final Map<String, SurvivingLog> disks = new TreeMap<>();
  private int attempts;

  static LongStream seeds() {
    // Seed 70 once showed an erasure as purged before it was verified again.
    return LongStream.concat(
        LongStream.rangeClosed(1, Long.getLong("recovery.seeds", 30)), LongStream.of(70));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void keepsEveryPromise(long seed) {
    run = new Simulation(seed, null, any -> () -> null);
    world = run.world();
    authorities = run.cluster().authorities();
    run.converge();
    Workload workload = new Workload(run);
    workload.start();
    world.pass(world.between(500, 3000));
    backup = authorities.fences().backup();
    world.pass(world.between(100, 3000));
    authorities.hosts().forEach(host -> disks.put(host.name(), host.fenceLog()));
    world.pass(world.between(100, 3000));
    loseTheAuthority();

    authorities.replaceFences(recover());
    Convergence convergence = new Convergence(run);
    Control.Builder confirm = Control.newBuilder().setConfirmHolds(true);
    convergence.eventually(
        Promise.CONVERGES,
        () ->
            Convergence.unless(
                convergence
                    .<Outcome>answer(
                        then ->
                            run.operator()
                                .ask(
                                    authority ->
                                        authority.controls().change(confirm, Operator.NAME),
                                    then))
                    .isPresent(),
                "The holds cannot be confirmed"));
    world.pass(world.between(1000, 4000));
    workload.stop();
    run.converge();
  }

  /**
   * The leader is often cut off first, so that its log ends in commands that were never committed.
   */
  private void loseTheAuthority() {
    List<AuthorityHost> hosts = authorities.hosts();
    AuthorityHost leader =
        hosts.stream().filter(host -> host.program().leads()).findFirst().orElse(hosts.get(0));
    if (world.chance(0.7)) {
      Duration time = world.between(200, 3000);
      hosts.stream()
          .filter(host -> host != leader)
          .forEach(other -> world.network().separate(leader.name(), other.name(), time));
      world.pass(time);
    }
    long applied = hosts.stream().mapToLong(host -> position(host.program())).max().orElseThrow();
    run.history().expectAlarm();
    hosts.forEach(host -> host.crash(DOWN_FOR_GOOD));
    world.pass(Duration.ofSeconds(1));
    // A fence that no store has yet would be lost with the disks, which is the stated limit.
    boolean storesHaveAll =
        run.cluster().stores().stream()
            .anyMatch(
                node -> node.program().fences().fenceCopy(0, 0).getHead().getPosition() >= applied);
    for (AuthorityHost host : hosts) {
      if (!storesHaveAll || world.chance(host == leader ? 0.7 : 0.2)) {
        disks.put(host.name(), host.fenceLog());
      } else if (world.chance(0.7)) {
        disks.remove(host.name());
      }
    }
  }

  private static long position(AuthorityProcess member) {
    return member.node().operations().controls().peek(View::position).orElse(0L);
  }

  /**
   * The operator's own records say who is erased, and they rule on each subject whom the command
   * names.
   */
  private List<ByteString> recover() {
    try {
      return attempt(Ruling.NONE);
    } catch (RecoveryRefusedException refusal) {
      Set<String> spared = new TreeSet<>();
      for (String subject : Workload.ERASABLE) {
        if (refusal.getMessage().contains(" " + subject + " ")) {
          if (Generations.isTombstone(run.history().generation(subject))) {
            run.history().askedToErase(subject, run.history().generation(subject) + 1);
          } else {
            spared.add(subject);
          }
        }
      }
      return attempt(new Ruling(spared, true));
    }
  }

  private List<ByteString> attempt(Ruling ruling) {
    long nowMs = authorities.hosts().get(0).program().inbox().epochMillis();
    try (SimRecovery recovery =
        new SimRecovery(dir.resolve("attempt-" + ++attempts), authorities.map().id(), nowMs)) {
      recovery.addBackup(backup.commands(), backup.end());
      disks.forEach((name, disk) -> recovery.addDisk(name, disk.commands(), disk.end()));
      run.cluster()
          .stores()
          .forEach(node -> recovery.addStore(node.name(), node.program().fences()));
      return recovery.recover(
          authorities.hosts().size(), recovery.disagreeing(), ruling, Recover.newBuilder());
    }
  }
}

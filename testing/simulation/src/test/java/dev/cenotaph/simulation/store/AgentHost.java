package dev.cenotaph.simulation.store;

import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Environment;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.Participant;
import dev.cenotaph.participant.Settings;
import dev.cenotaph.participant.Writes;
import dev.cenotaph.protocol.v1.Refused;
import dev.cenotaph.simulation.authority.Authorities;
import dev.cenotaph.simulation.authority.SimLink;
import dev.cenotaph.simulation.world.Host;
import dev.cenotaph.simulation.world.SimDisk;
import dev.cenotaph.simulation.world.SimLoop;
import dev.cenotaph.simulation.world.SimProcess;
import dev.cenotaph.simulation.world.World;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletionStage;

/**
 * The machine of one of a {@link SimDatabase}'s agents. Each process stands by until it is told to
 * take over, so a test can choose the worst moment.
 */
public final class AgentHost extends Host {
  private final Authorities authorities;
  private final Identity identity;
  private final SimDatabase database;
  private SimDisk fences = new SimDisk();
  private SimDisk spool = new SimDisk();
  private SimDatabase.Connection connection;
  private Participant participant;
  private boolean standingBy;

  public AgentHost(
      World world, String name, Authorities authorities, Identity identity, SimDatabase database) {
    super(world, name);
    this.authorities = authorities;
    this.identity = identity;
    this.database = database;
  }

  public boolean standingBy() {
    return running() && standingBy;
  }

  public boolean shutOut() {
    return running() && connection.shutOut();
  }

  public boolean serving() {
    return running() && !shutOut() && participant.condition() == Condition.SERVING;
  }

  public long fencePosition() {
    return participant.status().fencePosition();
  }

  public void takeOver() {
    if (standingBy()) {
      standingBy = false;
      world.note("takeover", name());
      participant.takeOver(() -> "");
    }
  }

  public void write(Row row) {
    if (running() && !standingBy) {
      participant.gate().write(new Write(row, connection));
    }
  }

  private boolean running() {
    return process().alive() && participant != null;
  }

  @Override
  protected void boot(SimProcess fresh) {
    participant = null;
    SimLoop inbox = fresh.loop("network");
    SimLink link = new SimLink(world.network(), inbox, authorities);
    inbox.execute(
        () -> {
          connection = database.new Connection();
          standingBy = true;
          Environment env =
              new Environment(
                  fresh::loop,
                  fresh.loop("engine"),
                  fences,
                  spool,
                  link,
                  world.random(),
                  new CompositeMeterRegistry());
          var storage = new Participant.Storage(connection, connection, null);
          participant = Participant.standBy(identity, Settings.DEFAULT, env, storage);
          participant.open();
        });
  }

  @Override
  protected void losePower() {
    fences = fences.afterCrash(world);
    spool = spool.afterCrash(world);
  }

  private record Write(Row row, SimDatabase.Connection connection) implements Writes<Row> {
    @Override
    public List<Row> writes() {
      return List.of(row);
    }

    @Override
    public long bytes() {
      return 100;
    }

    @Override
    public CompletionStage<?> admit(List<Row> admitted, long fencePosition) {
      return connection.send(row);
    }

    @Override
    public void refuse(Row write, Refused refused) {}

    @Override
    public void turnAway(List<Row> unjudged, String why) {}
  }
}

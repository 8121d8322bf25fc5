package dev.cenotaph.postgres.agent;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.protobuf.ByteString;
import dev.cenotaph.core.Disk;
import dev.cenotaph.participant.RememberedEngine.Keeper;
import dev.cenotaph.postgres.catalog.LostMoves;
import dev.cenotaph.postgres.catalog.Primary;
import dev.cenotaph.postgres.catalog.Sql;
import dev.cenotaph.postgres.model.PostgresConfig;
import dev.cenotaph.postgres.sweep.Targets;
import dev.cenotaph.protocol.Json;
import dev.cenotaph.protocol.v1.StoreFault;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * All that a store's agents know of its past and that a restore or a failover could take back. The
 * authority keeps it, and each agent compares the database with it before it sweeps or grants a
 * lease. Each agent's disk has a copy, for an authority that has been recovered or is below feature
 * level 5. Any thread may call.
 */
final class History {
  private static final int PATIENCE_S = 5;

  private static final String MOVES =
      "cenotaph.new_move, cenotaph.dated_move, cenotaph.history, cenotaph.move_group";

  private static final String HAS_MOVES =
      "SELECT EXISTS (TABLE cenotaph.new_move) OR EXISTS (TABLE cenotaph.dated_move)";

  /** What only an agent in charge adds to. One that stands by follows the rest too. */
  record Past(Served served, KnownMoves moves) {}

  record Whole(
      Past past, KnownRules.Attached rules, KnownKeys.Saved keys, RecentMoves.Saved recentMoves) {}

  private final Memo<Past> memo;
  private final List<String> addresses;
  private final String url;
  private final KnownRules rules;
  private final KnownKeys keys;
  private final RecentMoves recentMoves;
  private volatile Past past;
  private Past onDisk;
  private volatile @Nullable Keeper keeper;
  private @Nullable Whole sent;

  /** The commit of the last change to {@link #past}. */
  private Future<?> kept = CompletableFuture.completedFuture(null);

  /** The URL is that of the one server in the file that this incarnation has chosen. */
  History(Disk disk, PostgresConfig file, String url, KnownRules rules, KnownKeys keys)
      throws IOException {
    this.url = url;
    this.rules = rules;
    this.keys = keys;
    recentMoves = new RecentMoves(disk);
    addresses = Primary.hosts(file.url()).stream().map(Sql::address).toList();
    memo = new Memo<>(disk, "history", Past.class);
    onDisk = memo.read().orElse(new Past(Served.NOTHING, KnownMoves.NONE));
    past = onDisk;
  }

  /** Adds what the authority has. */
  synchronized void learn(ByteString record) throws IOException {
    if (!record.isEmpty()) {
      Whole theirs = Json.parse(record.toByteArray(), Whole.class);
      rules.remember(theirs.rules);
      keys.learn(theirs.keys);
      recentMoves.learn(theirs.recentMoves);
      past = new Past(theirs.past.served.orLater(past.served), theirs.past.moves.and(past.moves));
      save();
    }
  }

  /** Throws if the agents have left this database behind. */
  boolean requireHeir(Sql sql) throws SQLException, IOException {
    if (!isInherited()) {
      for (Primary found : Primary.behind(sql, url)) {
        past.served.requireHeir(sql, found, addresses);
      }
    }
    return true;
  }

  /** Makes the database the one that the agents serve. */
  void inherit(Database.Link link, Keeper authority) throws IOException {
    Served last = past.served;
    Served now =
        link.transaction(
            sql -> {
              sql.script(Database.INSISTS);
              requireHeir(sql);
              boolean losing = last.hadWritesThatMayBeLost(sql);
              keys.recall(sql, losing);
              recentMoves.recall(sql, losing);
              return last.passTo(sql, Primary.behind(sql, url).get(0), losing);
            });
    synchronized (this) {
      keeper = authority;
      past = new Past(now, past.moves);
      send();
    }
  }

  private boolean isInherited() {
    return keeper != null;
  }

  /** Notes what apps have done since the last call. */
  boolean follow(Sql sql) throws SQLException, IOException {
    if (keys.follow(sql)) {
      if (isInherited()) {
        past.moves.dateNew(sql);
      }
      recentMoves.follow(sql);
    }
    return true;
  }

  /** Returns once the authority knows of any rows that were passed to these subjects. */
  void noteMoves(Database.Link link, Targets targets) throws IOException {
    KnownMoves known = past.moves;
    KnownMoves moves =
        link.holding(MOVES, sql -> sql.holds(HAS_MOVES) ? known.with(sql, targets) : known);
    synchronized (this) {
      past = new Past(past.served, moves.equals(known) ? past.moves : moves.and(past.moves));
      send();
    }
    awaitKept();
  }

  /** The same, once no writer can pass them any more. The database's own record then goes. */
  void noteLastMoves(Database.Link link, Targets targets) throws IOException {
    if (link.holding(MOVES, sql -> sql.holds(HAS_MOVES))) {
      noteMoves(link, targets);
      link.holding(
          MOVES,
          sql -> {
            KnownMoves.forget(sql, targets);
            return true;
          });
    }
  }

  /** Whether the database would show or accept what the one before it did not. */
  boolean mustStayClosed(Sql sql) throws SQLException, IOException {
    return !rules.follow(sql)
        || !past.moves.faults(sql).isEmpty()
        || LostMoves.mayShowErasedRows(sql);
  }

  List<StoreFault> lostMoves(Sql sql) throws SQLException {
    List<StoreFault> toTheErased = past.moves.faults(sql);
    return toTheErased.isEmpty() ? LostMoves.faults(sql) : toTheErased;
  }

  /** Tells the authority of any change, if this agent is in charge. It does not wait. */
  synchronized void send() throws IOException {
    Whole now = new Whole(past, rules.newest(), keys.known(), recentMoves.known());
    Keeper authority = keeper;
    if (authority != null && !now.equals(sent)) {
      Future<?> commit = authority.keep(ByteString.copyFrom(Json.MAPPER.writeValueAsBytes(now)));
      if (sent == null || !sent.past.equals(past)) {
        kept = commit;
      }
      sent = now;
    }
  }

  /** The disk comes second, so that it never names a server that the authority has not heard of. */
  void awaitKept() throws IOException {
    try {
      lastCommit().get(PATIENCE_S, SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException("The authority has yet to record the database's history", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    save();
  }

  private synchronized Future<?> lastCommit() {
    return kept;
  }

  private synchronized void save() throws IOException {
    if (kept.isDone() && !past.equals(onDisk)) {
      memo.write(past);
      onDisk = past;
    }
  }
}

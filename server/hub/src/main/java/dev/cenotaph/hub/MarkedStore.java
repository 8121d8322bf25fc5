package dev.cenotaph.hub;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.cenotaph.core.Positions;
import dev.cenotaph.hub.connector.GuardedStore;
import dev.cenotaph.hub.connector.StoreFailure;
import dev.cenotaph.protocol.v1.GuardedProgress;
import dev.cenotaph.protocol.v1.PositionSet;
import java.security.SecureRandom;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One incarnation's hold on a store. Every change replaces the store's mark with a new random one,
 * and fails unless the mark was the last that this incarnation set. Any other mark ends the hold
 * for good, since the store has been restored or another hub has it. So does another server, or
 * guards that have come another distance, since a restore may load them before the mark.
 * Thread-safe.
 */
final class MarkedStore {
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final String PROGRESS_FORMAT = "1:";

  /** Gives the store by the hub's present settings. */
  interface Opener {
    StoreFiles.Opened open() throws StoreFailure;
  }

  private final Opener opener;
  private volatile boolean held;
  private String mark = "";
  private String progress = "";
  private long beats;

  /** What the store last showed of its local fence, and what every call tells it to keep. */
  private volatile GuardedStore.@Nullable Local shown;

  private GuardedStore.@Nullable Local local;

  /** Null until the store has shown them. */
  private volatile @Nullable String server;

  private @Nullable Long guarded;

  /** The last call, if its outcome is unknown. */
  private GuardedStore.@Nullable Erase doubtful;

  MarkedStore(Opener opener) {
    this.opener = opener;
  }

  boolean held() {
    return held;
  }

  /** Shuts out every earlier incarnation, and leaves the progress as it is. */
  synchronized void take() throws StoreFailure {
    GuardedStore store = opener.open().as(GuardedStore.class);
    GuardedStore.State found = store.state();
    decode(found.progress());
    beats = beatsIn(found.mark());
    var call = new GuardedStore.Erase(found.mark(), newMark(), found.progress(), 1, List.of());
    if (store.erase(call).isEmpty()) {
      throw new StoreFailure("the store refuses the mark that it has just shown");
    }
    if (!shows(store.state(), call.mark(), call.progress())) {
      throw new StoreFailure("the store does not keep the mark and progress that it is given");
    }
    mark = call.mark();
    progress = call.progress();
    held = true;
  }

  /** Throws unless the store is as this incarnation left it. */
  synchronized void check() throws StoreFailure {
    requireHeld();
    GuardedStore.State found = opener.open().as(GuardedStore.class).state();
    if (doubtful != null && found.mark().equals(doubtful.mark())) {
      applied(doubtful);
    }
    held = shows(found, mark, progress);
    requireHeld();
  }

  private boolean shows(GuardedStore.State found, String wantedMark, String wantedProgress) {
    GuardedStore.Local now = found.local();
    shown = now;
    if (now != null) {
      server = server == null ? now.server() : server;
      guarded = requireNonNullElse(guarded, now.guarded());
      if (guarded != now.guarded() || (now.server() != null && !now.server().equals(server))) {
        return false;
      }
    }
    return found.mark().equals(wantedMark) && found.progress().equals(wantedProgress);
  }

  /** As of the last {@link #check}. Empty if the store cannot have a local fence. */
  Optional<GuardedStore.Local> shownLocal() {
    return Optional.ofNullable(shown);
  }

  /** The name of the server that has this incarnation's guards, or empty if it has shown none. */
  String server() {
    return requireNonNullElse(server, "");
  }

  /** Sets guards and deletes nothing. Later calls repeat the numbers, and so check them. */
  synchronized List<GuardedStore.Removal> guard(
      List<GuardedStore.Target> targets, GuardedStore.Local numbers) throws StoreFailure {
    return send(null, 0, targets, numbers);
  }

  /** The count of the {@link Pulse}, which is the first half of each mark. */
  synchronized long beats() {
    return beats;
  }

  synchronized long beat() throws StoreFailure {
    beats++;
    send(null, 1, List.of());
    return beats;
  }

  synchronized Positions progress() throws StoreFailure {
    requireHeld();
    return confirmedIn(decode(progress));
  }

  /** The erasures for which an answer of old was given about this very data. */
  synchronized Positions calledOld() throws StoreFailure {
    return Positions.from(decode(progress).getCalledOld());
  }

  /** The answer is saved beside the rows, so a restore that brings others takes it back. */
  synchronized void callOld(long position) throws StoreFailure {
    change(
        saved ->
            saved.setCalledOld(
                Positions.from(saved.getCalledOld()).plus(Positions.of(position)).toMessage()));
  }

  /** Each sweep is durable when it returns, so progress that has not changed needs no call. */
  synchronized void save(Positions next) throws StoreFailure {
    change(saved -> saved.clearBounds().addAllBounds(next.toMessage().getBoundsList()));
  }

  private void change(UnaryOperator<GuardedProgress.Builder> edit) throws StoreFailure {
    requireHeld();
    if (doubtful != null) {
      check();
    }
    byte[] next = edit.apply(decode(progress).toBuilder()).build().toByteArray();
    String text = PROGRESS_FORMAT + BaseEncoding.base64Url().encode(next);
    if (!text.equals(progress) || doubtful != null) {
      send(text, 1, List.of());
    }
  }

  synchronized List<GuardedStore.Removal> erase(List<GuardedStore.Target> targets, int limit)
      throws StoreFailure {
    return send(null, limit, targets);
  }

  private List<GuardedStore.Removal> send(
      @Nullable String newProgress, int limit, List<GuardedStore.Target> targets)
      throws StoreFailure {
    return send(newProgress, limit, targets, null);
  }

  private List<GuardedStore.Removal> send(
      @Nullable String newProgress,
      int limit,
      List<GuardedStore.Target> targets,
      GuardedStore.@Nullable Local newLocal)
      throws StoreFailure {
    if (doubtful != null) {
      check();
    }
    requireHeld();
    GuardedStore.Local numbers = newLocal == null ? local : newLocal;
    var call =
        new GuardedStore.Erase(
            mark,
            newMark(),
            requireNonNullElse(newProgress, progress),
            limit,
            targets,
            numbers == null
                ? null
                : new GuardedStore.Local(numbers.epoch(), numbers.guarded(), server, guarded));
    doubtful = call;
    Optional<List<GuardedStore.Removal>> removals =
        opener.open().as(GuardedStore.class).erase(call);
    held = removals.isPresent();
    requireHeld();
    applied(call);
    return removals.orElseThrow();
  }

  private void applied(GuardedStore.Erase call) {
    mark = call.mark();
    progress = call.progress();
    local = call.local();
    if (local != null) {
      guarded = local.guarded();
    }
    doubtful = null;
  }

  private void requireHeld() throws StoreFailure {
    if (!held) {
      throw new StoreFailure("the store has been restored, or another hub has taken it over");
    }
  }

  private String newMark() {
    return new UUID(beats, RANDOM.nextLong()).toString();
  }

  /** A mark of release 0.4.0 is random throughout, so it does not begin with these zeros. */
  static long beatsIn(String mark) {
    return mark.matches("0{8}-\\p{XDigit}{4}(-\\p{XDigit}{4}){2}-\\p{XDigit}{12}")
        ? UUID.fromString(mark).getMostSignificantBits()
        : 0;
  }

  private static Positions confirmedIn(GuardedProgress saved) {
    return Positions.from(PositionSet.newBuilder().addAllBounds(saved.getBoundsList()).build());
  }

  private static GuardedProgress decode(String progress) throws StoreFailure {
    if (progress.isEmpty()) {
      return GuardedProgress.getDefaultInstance();
    }
    try {
      checkArgument(progress.startsWith(PROGRESS_FORMAT));
      GuardedProgress saved =
          GuardedProgress.parseFrom(
              BaseEncoding.base64Url().decode(progress.substring(PROGRESS_FORMAT.length())));
      // These throw on malformed ranges.
      confirmedIn(saved);
      Positions.from(saved.getCalledOld());
      return saved;
    } catch (IllegalArgumentException | InvalidProtocolBufferException e) {
      throw new StoreFailure("the store's progress is not what a hub of this release has saved");
    }
  }
}

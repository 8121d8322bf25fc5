package dev.cenotaph.store.copies;

import dev.cenotaph.core.Io;
import dev.cenotaph.core.Loop;
import dev.cenotaph.engines.Value;
import dev.cenotaph.participant.Tombstones;
import dev.cenotaph.store.log.Frame;
import dev.cenotaph.store.log.Lineage;
import dev.cenotaph.store.log.LogDamagedException;
import dev.cenotaph.store.log.RecordCodec;
import dev.cenotaph.store.log.ValueFiles;
import dev.cenotaph.store.log.WriteLog;
import dev.cenotaph.store.v1.CopyMessage;
import dev.cenotaph.store.v1.Delivery;
import dev.cenotaph.store.v1.Greeting;
import dev.cenotaph.store.v1.Heartbeat;
import dev.cenotaph.store.v1.LogFrame;
import dev.cenotaph.store.v1.Progress;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A follower's end of its primary's {@link Feed}. It logs all that has arrived together, and
 * answers without waiting for a barrier or for the engine. Erased subjects' records are left out,
 * or a late frame would bring back bytes that a purge had removed. Its state belongs to the log's
 * loop.
 */
final class LogReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(LogReceiver.class);

  /** Several of a feed's windows. What comes beyond is dropped, and sent again. */
  private static final long MAX_WAITING_BYTES = 64 << 20;

  /** What it needs of the copy around it. */
  record Context(
      Messenger peers,
      LongSupplier epoch,
      Tombstones tombstones,
      LogApplier applier,
      CopyHost host) {}

  private final Loop loop;
  private final WriteLog log;
  private final Context copy;
  private final Queue<CopyMessage> waiting = new ConcurrentLinkedQueue<>();
  private final AtomicLong waitingBytes = new AtomicLong();
  private final AtomicBoolean scheduled = new AtomicBoolean();

  private @Nullable Stream stream;
  private volatile long scheduledAtNanos;

  /** The longest recent time from a message's arrival to its answer. It fades with each sync. */
  private long syncNanos;

  LogReceiver(Loop loop, WriteLog log, Context copy) {
    this.loop = loop;
    this.log = log;
    this.copy = copy;
  }

  /** Takes a greeting, a delivery or a heartbeat. Any thread may call. */
  void offer(CopyMessage message) {
    if (waitingBytes.get() < MAX_WAITING_BYTES) {
      waitingBytes.addAndGet(weight(message));
      waiting.add(message);
      if (scheduled.compareAndSet(false, true)) {
        scheduledAtNanos = loop.nanos();
        // A failure ends the process, since nothing can be known of a write whose sync failed.
        loop.execute(() -> Io.run(this::takeWaiting));
      }
    }
  }

  /** Answers for a copy that has no log to continue, until the primary's greeting lets it seed. */
  static void withoutLog(CopyMessage message, Messenger peers, CopyHost host) {
    if (message.hasGreeting()) {
      host.seed(message.getFrom().getNode(), Lineage.from(message.getGreeting().getLineageList()));
    } else if (message.hasHeartbeat()) {
      peers.reply(
          message, CopyMessage.newBuilder().setLostStream(message.getHeartbeat().getStream()));
    }
  }

  private static long weight(CopyMessage message) {
    Delivery delivery = message.getDelivery();
    return 1024 + delivery.getBytesAfter() - delivery.getBytesBefore();
  }

  /** The last offset of which any bytes may be on the disk, or about to be. */
  long reach() {
    return stream == null || stream.awaitingValues == null
        ? log.writtenOffset()
        : stream.awaitingValues.last();
  }

  /** Forgets the stream of an epoch that is over, and whatever it left unfinished. */
  void dropStaleStream() {
    if (stream != null && stream.greeting.getEpoch() != copy.epoch().getAsLong()) {
      stream.close();
    }
  }

  private void takeWaiting() throws IOException {
    long arrivedAtNanos = scheduledAtNanos;
    scheduled.set(false);
    List<CopyMessage> batch = new ArrayList<>();
    for (CopyMessage next = waiting.poll(); next != null; next = waiting.poll()) {
      batch.add(next);
    }
    // A seal is answered on this loop, so it either comes before this check or sees these frames.
    dropStaleStream();
    long epoch = copy.epoch().getAsLong();
    for (CopyMessage message : batch) {
      if (message.getEpoch() == epoch) {
        take(message);
      }
    }
    if (stream != null) {
      stream.report(arrivedAtNanos);
    }
    waitingBytes.addAndGet(-batch.stream().mapToLong(LogReceiver::weight).sum());
  }

  private void take(CopyMessage message) throws IOException {
    if (message.hasGreeting()) {
      greeted(message);
      return;
    }
    long number =
        message.hasDelivery()
            ? message.getDelivery().getStream()
            : message.getHeartbeat().getStream();
    Stream current = stream;
    boolean known = current != null && current.number() == number;
    boolean taken =
        current != null
            && known
            && (message.hasDelivery()
                ? current.take(message.getDelivery())
                : current.take(message.getHeartbeat()));
    if (!taken && (known || message.hasHeartbeat())) {
      copy.peers().reply(message, CopyMessage.newBuilder().setLostStream(number));
    }
  }

  private void greeted(CopyMessage message) throws IOException {
    Greeting greeting = message.getGreeting();
    if (stream != null) {
      if (greeting.getStream() <= stream.number()) {
        return;
      }
      stream.close();
    }
    log.finishSyncs();
    Lineage theirs = Lineage.from(greeting.getLineageList());
    Fork fork = Fork.of(log.epochs(), log.durableOffset(), theirs.spans());
    if (fork == null || fork.end() < Math.max(greeting.getLogStart(), log.committedOffset())) {
      withoutLog(message, copy.peers(), copy.host());
      return;
    }
    if (fork.end() < log.durableOffset()) {
      LOG.info("Cutting the log back from offset {} to {}", log.durableOffset(), fork.end());
    }
    log.cutBack(fork.epochsKept(), fork.end());
    stream = new Stream(message, fork);
    stream.enterEpochs();
  }

  /** One of the primary's streams, from the point at which the two logs agree. */
  private final class Stream {
    final CopyMessage greeting;
    @Nullable Frame awaitingValues;

    private final Queue<Lineage.Span> ahead;
    private final List<Frame> unsynced = new ArrayList<>();

    /** When the frames arrived of each sync that is under way. */
    private final Queue<Long> syncingSince = new ArrayDeque<>();

    private final Set<Long> missingValues = new HashSet<>();
    private long end;
    private long bytesTaken;

    /** The primary's window goes by these, so a hung disk is sent no more than that. */
    private long bytesSynced;

    private long committed;
    private boolean active;

    Stream(CopyMessage greeting, Fork fork) {
      this.greeting = greeting;
      ahead = new ArrayDeque<>(fork.ahead());
      end = fork.end();
    }

    long number() {
      return greeting.getGreeting().getStream();
    }

    /** Returns false if part of the stream is missing. */
    boolean take(Heartbeat heartbeat) throws IOException {
      committed = Math.max(committed, heartbeat.getCommitted());
      active |= heartbeat.getActive();
      return heartbeat.getBytesSent() <= bytesTaken && forgetErasedValues();
    }

    /** Returns false if part of the stream is missing. */
    boolean take(Delivery delivery) throws IOException {
      if (delivery.getBytesBefore() != bytesTaken) {
        return delivery.getBytesBefore() < bytesTaken;
      }
      for (LogFrame sent : delivery.getFramesList()) {
        // A restart loses this follower's place in a stream, and a purge may take a side file.
        if (awaitingValues != null || sent.getAfter() != end) {
          return false;
        }
        Frame frame = Frame.from(sent).without(copy.tombstones(), missingValues);
        if (missingValues.isEmpty()) {
          add(frame);
        } else {
          awaitingValues = frame;
        }
      }
      if (missingValues.contains(delivery.getValueOffset()) && !takeValue(delivery)) {
        return false;
      }
      bytesTaken = delivery.getBytesAfter();
      committed = Math.max(committed, delivery.getCommitted());
      return true;
    }

    /** The primary may have purged a side file that this follower is waiting for. */
    private boolean forgetErasedValues() throws IOException {
      if (awaitingValues != null) {
        Set<Long> needed = new HashSet<>();
        awaitingValues = awaitingValues.without(copy.tombstones(), needed);
        missingValues.retainAll(needed);
      }
      return addOnceWhole();
    }

    private boolean takeValue(Delivery delivery) throws IOException {
      if (delivery.getForwardedAs().isEmpty()) {
        log.valueFiles().receive(delivery.getValueOffset(), delivery.getValue());
      } else {
        Value.InFile staged = copy.host().claimForwarded(delivery.getForwardedAs());
        if (staged == null) {
          return false;
        }
        log.valueFiles().adopt(staged, delivery.getValueOffset());
      }
      if (delivery.getValue().size() < ValueFiles.PIECE_BYTES) {
        missingValues.remove(delivery.getValueOffset());
      }
      return addOnceWhole();
    }

    private boolean addOnceWhole() throws IOException {
      ValueFiles files = log.valueFiles();
      Frame frame = awaitingValues;
      if (frame != null && missingValues.isEmpty()) {
        try {
          // Decoding checks and syncs each side file.
          RecordCodec.decode(frame, files, new ArrayList<>());
        } catch (LogDamagedException e) {
          LOG.error("The primary has sent a damaged value: {}", e.getMessage());
          return false;
        }
        files.syncFolder();
        awaitingValues = null;
        add(frame);
      }
      return true;
    }

    private void add(Frame frame) {
      unsynced.add(frame);
      end = frame.last();
      enterEpochs();
    }

    void enterEpochs() {
      while (!ahead.isEmpty() && ahead.element().after() == end) {
        sync();
        log.enter(ahead.remove());
      }
    }

    private void sync() {
      if (unsynced.isEmpty()) {
        log.finishSyncs();
      } else {
        log.append(unsynced);
        unsynced.clear();
      }
    }

    /** Syncs what has come, and tells the primary and the engine. */
    void report(long arrivedAtNanos) {
      if (unsynced.isEmpty()) {
        log.markSynced();
        long sinceNanos = Objects.requireNonNullElse(syncingSince.peek(), arrivedAtNanos);
        syncNanos = Math.max(loop.nanos() - sinceNanos, syncNanos);
        answer();
        return;
      }
      List<Frame> frames = List.copyOf(unsynced);
      unsynced.clear();
      long bytes = bytesTaken;
      syncingSince.add(arrivedAtNanos);
      log.append(frames, () -> synced(bytes));
    }

    private void synced(long bytes) {
      syncNanos = Math.max(loop.nanos() - syncingSince.remove(), syncNanos * 7 / 8);
      bytesSynced = bytes;
      // The primary of an epoch that is over must not count these.
      if (stream == this && greeting.getEpoch() == copy.epoch().getAsLong()) {
        answer();
      }
    }

    private void answer() {
      if (syncingSince.isEmpty()) {
        bytesSynced = bytesTaken;
      }
      long synced = log.durableOffset();
      log.commit(Math.min(committed, synced));
      var progress =
          Progress.newBuilder()
              .setStream(number())
              .setBytesTaken(bytesSynced)
              .setEnd(synced)
              .setEntered(ahead.isEmpty())
              .setReady(copy.applier().isReady())
              .setSyncMicros(TimeUnit.NANOSECONDS.toMicros(syncNanos))
              .setFull(copy.host().isFull())
              .setDamaged(copy.host().isDamaged())
              .setQuarantined(copy.host().isQuarantined());
      copy.peers().reply(greeting, CopyMessage.newBuilder().setProgress(progress));
      copy.applier().advance(active ? committed : LogApplier.UNKNOWN);
    }

    void close() {
      stream = null;
      sync();
      if (awaitingValues != null) {
        log.valueFiles().deleteAfter(end);
        log.valueFiles().syncFolder();
      }
    }
  }
}

package dev.cenotaph.participant.barrier;

import static java.util.Objects.requireNonNull;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Mark;
import dev.cenotaph.protocol.v1.MemberList;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a mark of how far the authority's history has gone, and shows it to every member. An
 * authority that was started on old disks learns from the mark that it has lost something, even if
 * that is not in the fence log, such as a legal hold. This is separate from the barrier, so a write
 * never waits for it.
 *
 * <p>A node has one mark, which all its copies show. Old disks may know only some of them, and each
 * of those must show whatever the node has witnessed. Only for its loop, except where it says
 * otherwise.
 */
public final class Witness {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
  private static final Duration PATIENCE = Duration.ofMillis(2500);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(100);
  private static final Duration WHILE_FORGOTTEN = Duration.ofMillis(500);

  /** The authority turns away a node that has no copy and is on no roll, such as a spare. */
  private static final Duration WHILE_UNWANTED = Duration.ofMillis(500);

  /** Copies that open one after another are announced together. */
  private static final Duration GATHER_COPIES = Duration.ofMillis(50);

  /** Long enough for the authority to stop waiting for a node that cannot save. */
  private static final Duration AFTER_DISK_FAILURE = Duration.ofSeconds(5);

  /** One running copy, for which the witness speaks. Any thread may call. */
  public final class Seat {
    private final Identity identity;
    private final long bootId;
    private final Supplier<Condition> condition;
    private volatile String trouble = "";

    private Seat(Identity identity, long bootId, Supplier<Condition> condition) {
      this.identity = identity;
      this.bootId = bootId;
      this.condition = condition;
    }

    /** Has every later call carry this. */
    public void tell(String trouble) {
      this.trouble = trouble;
    }

    public void leave() {
      if (seats.remove(identity.shard(), this)) {
        regroupSoon();
      }
    }

    private String condition() {
      return condition.get().name().toLowerCase(Locale.ROOT);
    }
  }

  private final Loop loop;
  private final AuthorityLink link;
  private final Worker saver;
  private final MarkFiles files;
  private final NavigableMap<Integer, Seat> seats = new ConcurrentSkipListMap<>();

  /** Set while a regrouping is due anyway, as it is until the mark is loaded. */
  private final AtomicBoolean regrouping = new AtomicBoolean(true);

  /** The calls that are made again once the disk is done. */
  private final List<Call> deferred = new ArrayList<>();

  private final Map<Integer, Long> challenges = new HashMap<>();
  private long grouping;
  private long membersVersion;
  private volatile @Nullable Attestation withoutCopies;
  private volatile Mark saved = Mark.getDefaultInstance();
  private volatile boolean forgotten;
  private volatile boolean counts;
  private boolean saving;

  /**
   * @param saver its home is the witness's loop, and the link's
   */
  public Witness(Worker saver, Disk spool, AuthorityLink link) {
    this.saver = saver;
    this.link = link;
    loop = saver.home();
    files = new MarkFiles(spool);
    loop.execute(this::load);
  }

  /** The newest mark in the spool folder of a node that is not running. */
  public static Mark savedIn(Disk spool) throws IOException {
    return new MarkFiles(spool).load();
  }

  /** Speaks for a copy from now on, in place of its last incarnation. Any thread may call. */
  public Seat seat(Identity copy, long bootId, Supplier<Condition> condition) {
    Seat seat = new Seat(copy, bootId, condition);
    seats.put(copy.shard(), seat);
    regroupSoon();
    return seat;
  }

  /**
   * Keeps calling while the node has no copy. The rolls name nodes, so the authority may need this
   * one's mark before its copies open, and after they have moved away. Any thread may call.
   */
  public void speakFor(String clusterId, String node, long bootId) {
    withoutCopies =
        Attestation.newBuilder()
            .setClusterId(clusterId)
            .setNode(node)
            .setBootId(bootId)
            .setCondition("starting")
            .setNoCopy(true)
            .build();
    regroupSoon();
  }

  /** The newest mark on its disk. Any thread may call. */
  public Mark mark() {
    return saved;
  }

  /**
   * Whether the authority has said that its history lacks this node's mark. Any thread may call.
   */
  boolean forgotten() {
    return forgotten;
  }

  /** Whether some member has answered that this process's mark counts. Any thread may call. */
  public boolean counts() {
    return counts;
  }

  private void regroupSoon() {
    if (!regrouping.getAndSet(true)) {
      loop.schedule(GATHER_COPIES, this::regroup);
    }
  }

  /** Makes the calls that today's copies and members need, in place of any others. */
  private void regroup() {
    regrouping.set(false);
    membersVersion = link.membersVersion();
    // The first call may learn of new members and regroup, which outdates the rest of these.
    long madeIn = ++grouping;
    List<Seat> copies = List.copyOf(seats.values());
    if (!copies.isEmpty() || withoutCopies != null) {
      for (int member = 0; member < link.members(); member++) {
        new Call(member, copies, madeIn).ask();
      }
    }
  }

  private void load() {
    saver.call(
        files::load,
        mark -> {
          saved = mark;
          regroup();
        },
        error -> retry(error, this::load));
  }

  private void save(Mark mark) {
    saving = true;
    saver.run(() -> files.save(mark), () -> hold(mark), error -> retry(error, () -> save(mark)));
  }

  private void retry(Exception error, Runnable again) {
    LOG.warn("This node cannot witness the authority's history: {}", error.toString());
    loop.schedule(AFTER_DISK_FAILURE, again);
  }

  private void hold(Mark mark) {
    loop.checkOnLoop();
    saved = mark;
    saving = false;
    List<Call> waiting = List.copyOf(deferred);
    deferred.clear();
    waiting.forEach(Call::ask);
  }

  private void judged(Attestation shown, AttestReply reply) {
    loop.checkOnLoop();
    // Only an answer about the saved mark counts, since an older mark may be from another history.
    if (saving || !shown.getMark().equals(saved)) {
      return;
    }
    forgotten = reply.getForgotten();
    // A member that lags does not take back what another has said.
    counts = counts || !(forgotten || reply.getOffRoll());
    if (reply.getNewest().getNumber() > saved.getNumber()) {
      save(reply.getNewest());
    }
  }

  /** Is kept open to one member at all times, for all the copies, until the next regrouping. */
  private final class Call {
    private final int member;
    private final List<Seat> copies;
    private final long madeIn;
    private long calls;

    Call(int member, List<Seat> copies, long madeIn) {
      this.madeIn = madeIn;
      this.member = member;
      this.copies = copies;
    }

    void ask() {
      long call = ++calls;
      if (madeIn != grouping) {
        return;
      }
      // The link may have no other caller that would tell it of a new member list.
      link.follow(MemberList.getDefaultInstance());
      if (membersVersion != link.membersVersion()) {
        regroup();
        return;
      }
      if (saving) {
        deferred.add(this);
        return;
      }
      Attestation request = attestation();
      loop.schedule(PATIENCE, () -> replace(call));
      link.attest(member, request)
          .whenComplete(
              (reply, error) -> {
                if (error == null) {
                  loop.execute(() -> answered(call, request, reply));
                } else {
                  loop.schedule(
                      copies.isEmpty() ? WHILE_UNWANTED : AFTER_FAILURE, () -> replace(call));
                }
              });
    }

    private Attestation attestation() {
      Attestation.Builder request =
          copies.isEmpty() ? requireNonNull(withoutCopies).toBuilder() : ofCopies();
      return request.setMark(saved).setChallenge(challenges.getOrDefault(member, 0L)).build();
    }

    private Attestation.Builder ofCopies() {
      Seat first = copies.get(0);
      Attestation.Builder request =
          Attestation.newBuilder()
              .setClusterId(first.identity.clusterId())
              .setNode(first.identity.node())
              .setShard(first.identity.shard())
              .setBootId(first.bootId)
              .setCondition(first.condition())
              .setTrouble(first.trouble);
      for (Seat other : copies.subList(1, copies.size())) {
        request
            .addOtherCopiesBuilder()
            .setShard(other.identity.shard())
            .setBootId(other.bootId)
            .setCondition(other.condition())
            .setTrouble(other.trouble);
      }
      return request;
    }

    private void answered(long call, Attestation request, AttestReply reply) {
      challenges.put(member, reply.getChallenge());
      judged(request, reply);
      if (reply.getForgotten()) {
        loop.schedule(WHILE_FORGOTTEN, () -> replace(call));
      } else {
        replace(call);
      }
    }

    private void replace(long call) {
      if (call == calls) {
        ask();
      }
    }
  }
}

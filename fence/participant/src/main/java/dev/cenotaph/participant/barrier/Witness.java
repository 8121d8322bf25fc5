package dev.cenotaph.participant.barrier;

import dev.cenotaph.core.Disk;
import dev.cenotaph.core.Loop;
import dev.cenotaph.participant.AuthorityLink;
import dev.cenotaph.participant.Condition;
import dev.cenotaph.participant.Environment;
import dev.cenotaph.participant.Identity;
import dev.cenotaph.participant.calls.Worker;
import dev.cenotaph.protocol.v1.AttestReply;
import dev.cenotaph.protocol.v1.Attestation;
import dev.cenotaph.protocol.v1.Mark;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a mark of how far the authority's history has gone, and shows it to every member. An
 * authority that was started on old disks learns from the mark that it has lost something, even if
 * that is not in the fence log, such as a legal hold. This is separate from the barrier, so a write
 * never waits for it. Gate loop only.
 */
public final class Witness {
  private static final Logger LOG = LoggerFactory.getLogger(Witness.class);
  private static final Duration PATIENCE = Duration.ofMillis(2500);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(100);
  private static final Duration WHILE_FORGOTTEN = Duration.ofMillis(500);

  /** Long enough for the authority to stop waiting for a node that cannot save. */
  private static final Duration AFTER_DISK_FAILURE = Duration.ofSeconds(5);

  private final Loop loop;
  private final AuthorityLink link;
  private final Identity identity;
  private final long bootId;
  private final Supplier<Condition> condition;
  private final Worker saver;
  private final MarkFiles files;

  /** The members that are asked again once the disk is done. */
  private final List<Member> deferred = new ArrayList<>();

  private long membersVersion;
  private volatile Mark saved = Mark.getDefaultInstance();
  private volatile String trouble = "";
  private boolean saving;
  private boolean forgotten;

  public Witness(
      Loop loop, Identity identity, Environment env, long bootId, Supplier<Condition> condition) {
    this.bootId = bootId;
    this.condition = condition;
    this.loop = loop;
    this.identity = identity;
    link = env.link();
    saver = new Worker(env.loops().apply("witness"), loop);
    files = new MarkFiles(env.spoolDisk(), identity);
    deferred.addAll(everyMember());
    loop.execute(this::load);
  }

  /** The newest mark in the spool folder of a copy that is not running. */
  public static Mark savedIn(Disk spool, Identity copy) throws IOException {
    return new MarkFiles(spool, copy).load();
  }

  /** The newest mark on its disk. Any thread may call. */
  public Mark mark() {
    return saved;
  }

  /** Has every later call carry this. Any thread may call. */
  public void tell(String trouble) {
    this.trouble = trouble;
  }

  /** Whether the authority has said that its history lacks this node's mark. */
  boolean forgotten() {
    return forgotten;
  }

  private List<Member> everyMember() {
    membersVersion = link.membersVersion();
    return IntStream.range(0, link.members()).mapToObj(Member::new).toList();
  }

  private void load() {
    saver.call(files::load, this::hold, error -> retry(error, this::load));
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
    List<Member> waiting = List.copyOf(deferred);
    deferred.clear();
    waiting.forEach(Member::ask);
  }

  private void judged(Mark shown, AttestReply reply) {
    loop.checkOnLoop();
    // Only an answer about the saved mark counts, since an older mark may be from another history.
    if (saving || !shown.equals(saved)) {
      return;
    }
    forgotten = reply.getForgotten();
    if (reply.getNewest().getNumber() > saved.getNumber()) {
      save(reply.getNewest());
    }
  }

  /** Keeps one call open to a member at all times, until the members are numbered anew. */
  private final class Member {
    private final int number;
    private final long numberedIn = membersVersion;
    private long challenge;
    private long calls;

    Member(int number) {
      this.number = number;
    }

    void ask() {
      long call = ++calls;
      if (membersVersion != link.membersVersion()) {
        everyMember().forEach(Member::ask);
      }
      if (numberedIn != membersVersion) {
        return;
      }
      if (saving) {
        deferred.add(this);
        return;
      }
      Mark shown = saved;
      Attestation request =
          Attestation.newBuilder()
              .setClusterId(identity.clusterId())
              .setNode(identity.node())
              .setShard(identity.shard())
              .setBootId(bootId)
              .setCondition(condition.get().name().toLowerCase(Locale.ROOT))
              .setTrouble(trouble)
              .setMark(shown)
              .setChallenge(challenge)
              .build();
      loop.schedule(PATIENCE, () -> replace(call));
      link.attest(number, request)
          .whenComplete(
              (reply, error) -> {
                if (error == null) {
                  loop.execute(() -> answered(call, shown, reply));
                } else {
                  loop.schedule(AFTER_FAILURE, () -> replace(call));
                }
              });
    }

    private void answered(long call, Mark shown, AttestReply reply) {
      challenge = reply.getChallenge();
      judged(shown, reply);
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

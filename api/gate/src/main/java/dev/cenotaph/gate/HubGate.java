package dev.cenotaph.gate;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Asks whichever hub answers about one store's writes and reads. No answer may be kept for a later
 * write or read. Thread-safe, so one serves a whole process, and calls that are made at the same
 * time share a request.
 */
public final class HubGate {
  /** The most writes and reads in one call. */
  public static final int MOST_PER_CALL = 10_000;

  private static final int LONGEST_ID = 128;

  /** A write under the generation that its work began with. */
  public record Write(String subject, long generation) {
    public Write {
      checkSubject(subject);
      if (generation < 0) {
        throw new IllegalArgumentException("A generation cannot be negative");
      }
    }
  }

  /**
   * The gate's word on one write.
   *
   * @param reason null if it is accepted
   * @param undated whether rows under a lower guard may be the live subject's
   */
  public record Verdict(
      boolean accepted, @Nullable String reason, long expectedGeneration, boolean undated) {
    /** Whether the write was refused only because the hub could not tell, and may pass later. */
    public boolean undecided() {
      return "unverified".equals(reason) || "audit_pending".equals(reason);
    }
  }

  /** Where a subject stands. */
  public record Reading(long generation, boolean erased, boolean undated) {}

  /**
   * One verdict for each write and one reading for each read, in order.
   *
   * @param stamp for a store that works in the background, the authority's time before the
   *     verdicts. It is 0 for other stores.
   * @param closed for such a store, how far the hub has seen late writes refused
   */
  public record Answer(List<Verdict> writes, List<Reading> reads, long stamp, String closed) {}

  private final String path;
  private final Hubs hubs;
  private final MergedCalls merged = new MergedCalls(this::send);
  private final BlockingQueue<Map.Entry<String, Write>> unanswered =
      new LinkedBlockingQueue<>(MOST_PER_CALL);

  /** It trusts the JVM's certificate authorities, and gives up on a call after 30 s. */
  public HubGate(String store, List<URI> hubs, String token) {
    this(store, hubs, token, null, Duration.ofSeconds(30));
  }

  /**
   * A gate with its own trust and patience.
   *
   * @param token a writer's
   * @param caPem the cluster's certificate authority, or null for the JVM's own
   */
  public HubGate(
      String store, List<URI> hubs, String token, @Nullable String caPem, Duration timeout) {
    if (!store.matches("[a-z0-9-]+")) {
      throw new IllegalArgumentException(
          "A store's name has lower-case letters, digits and hyphens");
    }
    path = "/v1/stores/" + store + "/gate";
    this.hubs = new Hubs(hubs, token, caPem, timeout);
  }

  /**
   * Judges up to {@link #MOST_PER_CALL} writes and reads behind one barrier. If no hub answers, the
   * writes wait in memory for their audit events.
   *
   * @throws GateException if there is no verdict
   */
  public Answer judge(List<Write> writes, List<String> reads) {
    reads.forEach(HubGate::checkSubject);
    try {
      return merged.call(writes, reads);
    } catch (GateException e) {
      if (e.temporary()) {
        remember(writes);
      }
      throw e;
    }
  }

  private Answer send(List<Write> writes, List<String> reads) {
    Answer answer = GateJson.answer(hubs.call(path, GateJson.request(writes, reads)));
    if (answer.writes.size() != writes.size() || answer.reads.size() != reads.size()) {
      throw new GateException(503, "The gate did not answer for every subject");
    }
    handIn();
    return answer;
  }

  /** The calls that a library for services makes. */
  public ServiceGate forService() {
    return new ServiceGate(hubs, path.substring(0, path.lastIndexOf('/')));
  }

  /** The calls that a library for Kafka makes. */
  public StreamGate forStream() {
    String store = path.substring(0, path.lastIndexOf('/'));
    return new StreamGate(this, hubs, store, this::remember, this::handIn);
  }

  private void remember(List<Write> writes) {
    writes.forEach(write -> unanswered.offer(Map.entry(UUID.randomUUID().toString(), write)));
  }

  private void handIn() {
    List<Map.Entry<String, Write>> late = new ArrayList<>();
    if (unanswered.drainTo(late, MOST_PER_CALL) > 0) {
      try {
        HandIn.send(late, body -> hubs.once(path + "?unanswered=true", body));
      } catch (GateException e) {
        late.forEach(unanswered::offer);
      }
    }
  }

  /** Whether this is 1 to 128 printable ASCII characters with no space. */
  public static boolean isSubject(String id) {
    for (int i = 0; i < id.length(); i++) {
      if (id.charAt(i) <= ' ' || id.charAt(i) > '~') {
        return false;
      }
    }
    return !id.isEmpty() && id.length() <= LONGEST_ID;
  }

  static void checkSubject(String id) {
    if (!isSubject(id)) {
      throw new IllegalArgumentException(
          "A subject id must be 1 to 128 printable ASCII characters with no space");
    }
  }
}

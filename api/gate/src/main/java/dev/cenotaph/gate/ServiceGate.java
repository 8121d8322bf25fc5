package dev.cenotaph.gate;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The gate for a service that keeps guards, and saves the writes that got no verdict by itself.
 * Each call throws {@link GateException} if it gets no answer. Thread-safe.
 */
public final class ServiceGate {
  private static final Duration ONE_ROUND = Duration.ofSeconds(10);

  /**
   * A hub's word on a database.
   *
   * @param vouched whether it has every acknowledged fence
   * @param needs for the next question, if the database's server and epoch are the same by then
   */
  public record Vouch(boolean vouched, @Nullable Long needs) {}

  private final Hubs hubs;
  private final String store;

  ServiceGate(Hubs hubs, String store) {
    this.hubs = hubs;
    this.store = store;
  }

  /** The caller promises to delete no rows that a verdict calls undated. */
  public List<HubGate.Verdict> judge(List<HubGate.Write> writes) {
    byte[] answer = hubs.call(store + "/gate?undated=spared", GateJson.request(writes, List.of()));
    return sized(GateJson.answer(answer).writes(), writes.size());
  }

  public HubGate.Reading read(String subject) {
    return only(hubs.call(store + "/gate", GateJson.request(List.of(), List.of(subject))));
  }

  /** Like {@link #read(String)}, but it tries each hub only once. */
  public HubGate.Reading read(String subject, Duration within) {
    return only(hubs.round(store + "/gate", GateJson.request(List.of(), List.of(subject)), within));
  }

  /** Puts writes that the service has refused on record, once for each unique name. */
  public void record(Map<String, HubGate.Write> refused) {
    HandIn.send(
        refused.entrySet(), body -> hubs.round(store + "/gate?unanswered=true", body, ONE_ROUND));
  }

  public Vouch vouch(long epoch, long guarded, @Nullable Long needs) {
    String body = "{\"epoch\":" + epoch + ",\"guarded\":" + guarded + ",\"needs\":" + needs + "}";
    return GateJson.vouch(hubs.round(store + "/vouch", body.getBytes(UTF_8), ONE_ROUND));
  }

  private static HubGate.Reading only(byte[] answer) {
    return sized(GateJson.answer(answer).reads(), 1).get(0);
  }

  private static <T> List<T> sized(List<T> answers, int asked) {
    if (answers.size() != asked) {
      throw new GateException(503, "The gate did not answer for every subject");
    }
    return answers;
  }
}

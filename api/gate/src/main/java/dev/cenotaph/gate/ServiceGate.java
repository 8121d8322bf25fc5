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
  /**
   * A hub's word on a database.
   *
   * @param vouched whether it has every acknowledged fence
   * @param needs for the next question, if the database's server and epoch are the same by then
   * @param server the only one that may be trusted, if the hubs know its name
   */
  public record Vouch(boolean vouched, @Nullable Long needs, @Nullable String server) {}

  private final Hubs hubs;
  private final String store;

  ServiceGate(Hubs hubs, String store) {
    this.hubs = hubs;
    this.store = store;
  }

  /** The caller promises to delete no rows that a verdict calls undated. */
  public List<HubGate.Verdict> judge(List<HubGate.Write> writes) {
    return judge(writes, hubs.timeout());
  }

  /** Like {@link #judge(List)}, but it gives up sooner. */
  public List<HubGate.Verdict> judge(List<HubGate.Write> writes, Duration within) {
    byte[] answer =
        hubs.call(store + "/gate?undated=spared", GateJson.request(writes, List.of()), within);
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
  public void record(Map<String, HubGate.Write> refused, Duration within) {
    HandIn.send(
        refused.entrySet(), body -> hubs.round(store + "/gate?unanswered=true", body, within));
  }

  public Vouch vouch(long epoch, long guarded, @Nullable Long needs, Duration within) {
    String body = "{\"epoch\":" + epoch + ",\"guarded\":" + guarded + ",\"needs\":" + needs + "}";
    return GateJson.vouch(hubs.round(store + "/vouch", body.getBytes(UTF_8), within));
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

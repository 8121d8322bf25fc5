package dev.cenotaph.gate;

import dev.cenotaph.gate.HubGate.Answer;
import dev.cenotaph.gate.HubGate.Reading;
import dev.cenotaph.gate.HubGate.Verdict;
import dev.cenotaph.gate.HubGate.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * The gate for a Kafka store's records. A hub screens a large batch, which costs a fraction of
 * judging it, and judges only the writes that it may refuse. Each call takes up to {@link
 * HubGate#MOST_PER_CALL} records, and throws {@link GateException} if it gets no answer.
 * Thread-safe.
 */
public final class StreamGate {
  /** Fewer gain more by sharing a call with other threads. */
  private static final int LEAST_SCREENED = 64;

  private static final Verdict FIRST_ACCEPTED = new Verdict(true, null, 1, false);
  private static final Reading NEVER_ERASED = new Reading(1, false, false);

  @SuppressWarnings("ArrayRecordComponent") // It only carries a parsed answer.
  record Screened(long[] generations, long stamp, String closed) {}

  private final HubGate gate;
  private final Hubs hubs;
  private final String path;
  private final Consumer<List<Write>> unanswered;
  private final Runnable answered;

  StreamGate(
      HubGate gate, Hubs hubs, String store, Consumer<List<Write>> unanswered, Runnable answered) {
    this.gate = gate;
    this.hubs = hubs;
    this.unanswered = unanswered;
    this.answered = answered;
    path = store + "/screen";
  }

  /** One verdict for each write, with the stamp under which they may be sent. */
  public Answer judge(List<Write> writes) {
    if (writes.size() < LEAST_SCREENED) {
      return gate.judge(writes, List.of());
    }
    Screened now;
    try {
      now = screen(writes.stream().map(Write::subject).toList());
    } catch (GateException e) {
      if (e.temporary()) {
        unanswered.accept(writes);
      }
      throw e;
    }
    Verdict[] verdicts = new Verdict[writes.size()];
    List<Integer> doubted = new ArrayList<>();
    for (int i = 0; i < verdicts.length; i++) {
      long generation = now.generations[i];
      if (generation != writes.get(i).generation() || isTombstone(generation)) {
        doubted.add(i);
      } else {
        verdicts[i] = generation == 1 ? FIRST_ACCEPTED : new Verdict(true, null, generation, true);
      }
    }
    if (!doubted.isEmpty()) {
      var judged = gate.judge(doubted.stream().map(writes::get).toList(), List.of()).writes();
      for (int i = 0; i < judged.size(); i++) {
        verdicts[doubted.get(i)] = judged.get(i);
      }
    }
    return new Answer(Arrays.asList(verdicts), List.of(), now.stamp, now.closed);
  }

  /** Where each subject stands. */
  public List<Reading> read(List<String> subjects) {
    if (subjects.size() < LEAST_SCREENED) {
      return gate.judge(List.of(), subjects).reads();
    }
    subjects.forEach(HubGate::checkSubject);
    return Arrays.stream(screen(subjects).generations)
        .mapToObj(now -> now == 1 ? NEVER_ERASED : new Reading(now, isTombstone(now), true))
        .toList();
  }

  private Screened screen(List<String> subjects) {
    Screened now =
        GateJson.screened(hubs.call(path, GateJson.screening(subjects)), subjects.size());
    answered.run();
    return now;
  }

  private static boolean isTombstone(long generation) {
    return generation % 2 == 0;
  }
}

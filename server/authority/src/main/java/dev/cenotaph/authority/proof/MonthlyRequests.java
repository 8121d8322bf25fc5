package dev.cenotaph.authority.proof;

import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.authority.requests.RequestTerms;
import dev.cenotaph.authority.service.Controls;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.HeldRequest;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Erasure;
import java.time.YearMonth;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Goes through the requests that were received in one month, in UTC, and says how each stands now.
 * Each read looks at a short stretch, because all look-ups of a node share one loop. It blocks.
 */
final class MonthlyRequests {
  private static final int STRETCH = 256;

  enum Outcome {
    ANSWERED_IN_TIME,
    /** Unanswered at its due date, whatever it waited for, and whatever has happened since. */
    LATE,
    /** Unanswered, and not due yet. */
    OPEN,
    HELD,
    WAITING,
    CANCELLED,
    /** A recovery has lost its due date, and nobody has set one. */
    UNDATED
  }

  /** A time of 0 is unknown, or has not come. */
  record Line(
      String id,
      String subject,
      String ticket,
      long receivedAtMs,
      long dueAtMs,
      long answeredAtMs,
      Outcome outcome,
      String state,
      long rowsKept,
      int lapses) {}

  private final Controls controls;
  private final long sinceMs;
  private final long untilMs;
  private final long nowMs;

  MonthlyRequests(Controls controls, YearMonth month, long nowMs) {
    this.controls = controls;
    this.nowMs = nowMs;
    sinceMs = startOf(month);
    untilMs = startOf(month.plusMonths(1));
  }

  /** Those that had to wait come first, so none is missed or repeated if it starts meanwhile. */
  void forEach(Consumer<Line> sink) {
    Positions requests = read(view -> view.controls().holds().numbers().allRequests());
    long end = read(View::position);
    Positions told = Positions.NONE;
    for (Positions left = requests; !left.isEmpty(); left = left.minus(left.lowest(STRETCH))) {
      Positions some = left.lowest(STRETCH);
      List<Line> lines = new ArrayList<>();
      Positions earlier = told;
      told = read(view -> addRequests(view, some, earlier, lines));
      lines.forEach(sink);
    }
    Positions left =
        read(view -> view.catalog().mayDateFrom(Positions.range(1, end), sinceMs, untilMs))
            .minus(told);
    for (; !left.isEmpty(); left = left.minus(left.lowest(STRETCH))) {
      Positions some = left.lowest(STRETCH);
      read(view -> erasures(view.catalog(), view.catalog().entries(some))).forEach(sink);
    }
  }

  /** Gives {@code told}, with the positions of the erasures that these requests have become. */
  private Positions addRequests(View view, Positions numbers, Positions told, List<Line> lines) {
    Positions waiting = ErasureState.waiting(view.controls());
    Positions started = told;
    for (long number : numbers.stream().toArray()) {
      HeldRequest request = view.controls().holds().request(number).orElseThrow();
      if (!isInMonth(request.getAtMs())) {
        continue;
      }
      if (request.getErasureId() == 0) {
        lines.add(line(request, ErasureState.of(request, waiting)));
      } else if (!started.contains(request.getErasureId())) {
        // An erasure that answers several requests counts once, in the month of the earliest.
        Positions erasure = Positions.of(request.getErasureId());
        lines.addAll(erasures(view.catalog(), view.catalog().entries(erasure)));
        started = started.plus(erasure);
      }
    }
    return started;
  }

  private List<Line> erasures(Catalog catalog, List<Catalog.Entry> entries) {
    return entries.stream()
        .filter(entry -> isInMonth(catalog.requestedAtMs(entry)))
        .map(entry -> line(catalog, entry))
        .toList();
  }

  private Line line(Catalog catalog, Catalog.Entry entry) {
    Catalog.Outline outline = catalog.outline(entry);
    Erasure erasure = outline.erasure();
    long answeredAtMs = erasure.getFirstAnsweredAtMs();
    long dueAtMs = RequestTerms.deadlineMs(entry.intent());
    boolean late = (answeredAtMs == 0 ? nowMs : answeredAtMs) > dueAtMs;
    Outcome inTime = answeredAtMs == 0 ? Outcome.OPEN : Outcome.ANSWERED_IN_TIME;
    Outcome dated = late ? Outcome.LATE : inTime;
    return new Line(
        catalog.ids().textAt(entry.id()),
        entry.subject(),
        entry.intent().getTicket(),
        erasure.getRequestedAtMs(),
        dueAtMs,
        answeredAtMs,
        dueAtMs == 0 ? Outcome.UNDATED : dated,
        ErasureState.of(erasure).text(),
        erasure.getRetainedList().stream().mapToLong(rows -> rows.getKept().getRows()).sum(),
        outline.lapses());
  }

  private Line line(HeldRequest request, ErasureState state) {
    long dueAtMs = RequestTerms.deadlineMs(request);
    boolean late = (state == ErasureState.CANCELLED ? request.getCancelledAtMs() : nowMs) > dueAtMs;
    return new Line(
        HoldBook.requestId(request.getNumber()),
        request.getSubject(),
        request.getTicket(),
        request.getAtMs(),
        dueAtMs,
        0,
        late ? Outcome.LATE : Outcome.valueOf(state.name()),
        state.text(),
        0,
        0);
  }

  private boolean isInMonth(long atMs) {
    return atMs >= sinceMs && atMs < untilMs;
  }

  private <T> T read(Function<View, T> reader) {
    return Calls.await(controls.read(reader));
  }

  private static long startOf(YearMonth month) {
    return month.atDay(1).atStartOfDay(ZoneOffset.UTC).toInstant().toEpochMilli();
  }
}

package dev.cenotaph.authority.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import dev.cenotaph.authority.api.ErasureView.State;
import dev.cenotaph.authority.state.Catalog;
import dev.cenotaph.authority.state.HoldBook;
import dev.cenotaph.core.Positions;
import io.javalin.http.Context;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a list of erasures is narrowed to. An empty text, or a null state, matches all.
 *
 * @param sinceMs the earliest time of request
 * @param untilMs the first time that is too late
 */
record ErasureFilter(
    @Nullable State state,
    String subject,
    String ticket,
    boolean atRisk,
    long sinceMs,
    long untilMs) {

  static ErasureFilter of(Context context) {
    Calls.allowParameters(
        context,
        "state",
        "subject",
        "ticket",
        "at_risk",
        "older_than_s",
        "newer_than_s",
        "cursor",
        "limit");
    String state = parameter(context, "state", "partial|complete|held|cancelled", "a state");
    String ticket = parameter(context, "ticket", "\\P{Cntrl}+", "a ticket, percent-encoded");
    return new ErasureFilter(
        state.isEmpty() ? null : State.valueOf(state.toUpperCase(Locale.ROOT)),
        Calls.subjectFilter(context),
        ticket,
        parameter(context, "at_risk", "true|false", "a truth value").equals("true"),
        ago(context, "newer_than_s", Long.MIN_VALUE),
        ago(context, "older_than_s", Long.MAX_VALUE));
  }

  /** The numbers of the held and cancelled requests that may match. */
  Positions requests(HoldBook book) {
    Positions numbers = Positions.NONE;
    if (allows(State.HELD)) {
      numbers = book.numbers().waiting();
    }
    if (state == State.CANCELLED || (state == null && !subject.isEmpty())) {
      numbers = numbers.plus(book.numbers().cancelled());
    }
    numbers = subject.isEmpty() ? numbers : numbers.intersect(book.requestsOf(subject));
    return ticket.isEmpty() ? numbers : numbers.intersect(book.requestsUnder(ticket));
  }

  /** The positions, up to one, that may match. The ticket is not yet taken into account. */
  Positions positions(Catalog catalog, long through) {
    if (!allows(State.PARTIAL) && !allows(State.COMPLETE)) {
      return Positions.NONE;
    }
    Positions positions =
        Positions.range(
            sinceMs == Long.MIN_VALUE ? 1 : catalog.lastBefore(sinceMs) + 1,
            untilMs == Long.MAX_VALUE ? through : Math.min(through, catalog.lastBefore(untilMs)));
    positions = subject.isEmpty() ? positions : positions.intersect(catalog.of(subject));
    return state == State.PARTIAL || atRisk ? positions.intersect(catalog.unsettled()) : positions;
  }

  boolean matches(State actual, long requestedAtMs, long dueAtMs) {
    return allows(actual)
        && requestedAtMs >= sinceMs
        && requestedAtMs < untilMs
        && (!atRisk || actual.atRisk(dueAtMs));
  }

  private boolean allows(State wanted) {
    return state == null || state == wanted;
  }

  private static long ago(Context context, String name, long otherwise) {
    String seconds = parameter(context, name, "[0-9]{1,12}", "a number of seconds");
    return seconds.isEmpty()
        ? otherwise
        : System.currentTimeMillis() - TimeUnit.SECONDS.toMillis(Long.parseLong(seconds));
  }

  /** Empty if it is absent. One that cannot be read must not widen the list to everyone. */
  private static String parameter(Context context, String name, String pattern, String what) {
    String text = Strings.nullToEmpty(context.queryParam(name));
    checkArgument(
        !context.queryParamMap().containsKey(name) || text.matches(pattern),
        "\"%s\" must be %s%s",
        name,
        what,
        pattern.contains("|") ? ": " + pattern.replace("|", ", ") : "");
    return text;
  }
}

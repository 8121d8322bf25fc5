package dev.cenotaph.authority.fences.api;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.authority.fences.Catalog;
import dev.cenotaph.authority.fences.ErasureState;
import dev.cenotaph.authority.requests.HoldBook;
import dev.cenotaph.core.Positions;
import io.javalin.http.Context;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a list of erasures is narrowed to. An empty text, or a null state, matches all.
 *
 * @param anyState whether cancelled requests are listed though no state or subject asks for them
 * @param ids the erasures asked for by id, or null
 * @param retained whether they must, or must not, wait only for kept rows; null for either
 * @param sinceMs the earliest time of request
 * @param untilMs the first time that is too late
 */
record ErasureFilter(
    @Nullable ErasureState state,
    boolean anyState,
    String subject,
    String ticket,
    @Nullable Positions ids,
    boolean atRisk,
    @Nullable Boolean retained,
    long sinceMs,
    long untilMs) {
  private static final Pattern ID_RANGE = Pattern.compile("([0-9]{1,18})(?:-([0-9]{1,18}))?");

  static ErasureFilter of(Context context) {
    Calls.allowParameters(
        context,
        "state",
        "subject",
        "ticket",
        "ids",
        "at_risk",
        "retained",
        "older_than_s",
        "newer_than_s",
        "cursor",
        "limit");
    String state =
        parameter(
            context, "state", "partial|settled|complete|held|waiting|cancelled|any", "a state");
    String ticket = parameter(context, "ticket", "\\P{Cntrl}+", "a ticket, percent-encoded");
    String retained = parameter(context, "retained", "true|false", "a truth value");
    boolean any = state.equals("any");
    return new ErasureFilter(
        any || state.isEmpty() ? null : ErasureState.valueOf(state.toUpperCase(Locale.ROOT)),
        any,
        Calls.subjectFilter(context),
        ticket,
        ids(context),
        parameter(context, "at_risk", "true|false", "a truth value").equals("true"),
        retained.isEmpty() ? null : Boolean.valueOf(retained),
        ago(context, "newer_than_s", Long.MIN_VALUE),
        ago(context, "older_than_s", Long.MAX_VALUE));
  }

  /** The numbers of the held, waiting and cancelled requests that may match. */
  Positions requests(HoldBook book, Positions waiting) {
    Positions numbers = Positions.NONE;
    if (ids != null) {
      return numbers;
    }
    if (allows(ErasureState.HELD)) {
      numbers = book.numbers().waiting().minus(waiting);
    }
    if (allows(ErasureState.WAITING)) {
      numbers = numbers.plus(waiting);
    }
    if (anyState || state == ErasureState.CANCELLED || (state == null && !subject.isEmpty())) {
      numbers = numbers.plus(book.numbers().cancelled());
    }
    numbers = subject.isEmpty() ? numbers : numbers.intersect(book.requestsOf(subject));
    return ticket.isEmpty() ? numbers : numbers.intersect(book.requestsUnder(ticket));
  }

  /**
   * The positions that may match, up to a given one. The ticket filter is not applied yet. Only the
   * highest {@code most} and the one after them are sure to be there.
   */
  Positions positions(Catalog catalog, long through, int most) {
    if (!allows(ErasureState.PARTIAL)
        && !allows(ErasureState.SETTLED)
        && !allows(ErasureState.COMPLETE)) {
      return Positions.NONE;
    }
    Positions positions = catalog.mayDateFrom(Positions.range(1, through), sinceMs, untilMs);
    positions = subject.isEmpty() ? positions : positions.intersect(catalog.of(subject));
    positions = ids == null ? positions : positions.intersect(catalog.ids().positionsOf(ids));
    if (state == ErasureState.COMPLETE) {
      return positions.minus(catalog.unconfirmed().byStores()).minus(catalog.weakened());
    }
    if (atRisk || state == ErasureState.PARTIAL) {
      return positions.intersect(catalog.unsettled());
    }
    boolean onlyRetained = Boolean.TRUE.equals(retained);
    // A subject, a ticket or ids leave few enough to look at one by one.
    if ((state != ErasureState.SETTLED && !onlyRetained)
        || !subject.isEmpty()
        || !ticket.isEmpty()
        || ids != null) {
      return positions;
    }
    Positions kept = catalog.retained(positions.lowest(1).last(), positions.last(), most + 1);
    return positions.intersect(
        onlyRetained
            ? kept
            : kept.plus(catalog.weakened().minus(catalog.unconfirmed().byStores())));
  }

  boolean matches(ErasureState actual, boolean onlyKeptRows, long requestedAtMs, long dueAtMs) {
    return allows(actual)
        && requestedAtMs >= sinceMs
        && requestedAtMs < untilMs
        && (retained == null || retained == onlyKeptRows)
        && (!atRisk || (!onlyKeptRows && actual.atRisk(dueAtMs)));
  }

  private boolean allows(ErasureState wanted) {
    return state == null || state == wanted;
  }

  private static @Nullable Positions ids(Context context) {
    String text = parameter(context, "ids", "[0-9,-]+", "ids and ranges, such as 3,10-20");
    if (text.isEmpty()) {
      return null;
    }
    Positions ids = Positions.NONE;
    for (String part : Splitter.on(',').split(text)) {
      Matcher range = ID_RANGE.matcher(part);
      checkArgument(range.matches(), "\"ids\" must be ids and ranges, such as 3,10-20");
      long first = Long.parseLong(range.group(1));
      long last = range.group(2) == null ? first : Long.parseLong(range.group(2));
      checkArgument(first <= last, "The range %s of \"ids\" runs backwards", part);
      ids = ids.plus(Positions.range(first, last));
    }
    return ids;
  }

  private static long ago(Context context, String name, long otherwise) {
    String seconds = parameter(context, name, "[0-9]{1,12}", "a number of seconds");
    return seconds.isEmpty()
        ? otherwise
        : System.currentTimeMillis() - TimeUnit.SECONDS.toMillis(Long.parseLong(seconds));
  }

  /**
   * The parameter's value, or the empty string if it is absent. One that cannot be read is
   * rejected, because ignoring it would widen the list to everyone.
   */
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

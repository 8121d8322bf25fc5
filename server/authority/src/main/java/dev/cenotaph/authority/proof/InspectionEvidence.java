package dev.cenotaph.authority.proof;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.cenotaph.authority.api.Calls;
import dev.cenotaph.protocol.v1.Account;
import dev.cenotaph.protocol.v1.CoveredTable;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The parts of a {@link StoreEvidence} that only a store with a schema of its own has. */
final class InspectionEvidence {
  /** The tables that were accounted for when the store last confirmed. */
  record Coverage(
      @Nullable String asOf,
      List<Table> tables,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String evidence) {}

  record Table(String table, String rule, boolean direct, List<String> via) {}

  /** Rows under another spelling of the id, which an operator said are someone else's. */
  record OtherSubject(String storedAs, String by, @Nullable String at, String reason) {}

  record Withdrawn(@Nullable String at, String why, @Nullable String verifiedAgainBy) {}

  private InspectionEvidence() {}

  static @Nullable Coverage coverage(Account account) {
    return account.hasCoverage()
        ? new Coverage(
            Calls.time(account.getVerifiedAtMs()),
            account.getCoverage().getTablesList().stream().map(InspectionEvidence::table).toList(),
            account.getCoverage().getEvidence())
        : null;
  }

  static List<OtherSubject> otherSubjects(Account account) {
    return account.getLeftovers().getOtherSubjectsList().stream()
        .map(
            word ->
                new OtherSubject(
                    word.getStoredAs(), word.getBy(), Calls.time(word.getAtMs()), word.getReason()))
        .toList();
  }

  static List<Withdrawn> withdrawals(Account account) {
    String again = account.getConfirmed() ? Calls.time(account.getVerifiedAtMs()) : null;
    return account.getLeftovers().getWithdrawalsList().stream()
        .sorted(Comparator.comparingLong(withdrawal -> withdrawal.getAtMs()))
        .map(
            withdrawal ->
                new Withdrawn(Calls.time(withdrawal.getAtMs()), withdrawal.getWhy(), again))
        .toList();
  }

  private static Table table(CoveredTable table) {
    return new Table(
        table.getTable(),
        table.getRule().name().toLowerCase(Locale.ROOT),
        table.getDirect(),
        table.getViaList());
  }
}

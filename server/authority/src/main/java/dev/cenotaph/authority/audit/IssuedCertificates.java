package dev.cenotaph.authority.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.cenotaph.authority.audit.v1.IssuedCertificate;
import dev.cenotaph.authority.storage.Table;
import java.util.List;
import java.util.SortedMap;

/**
 * The certificates that are kept, so that each can be fetched again when its erasure has turned
 * partial. They go by subject, since a recovery may give an erasure another position.
 *
 * <pre>
 * 'R' number              a certificate
 * 'Q' subject, 0, number  present for each of the subject's
 * 'J' id                  present once it is stored
 * </pre>
 */
public final class IssuedCertificates {
  private static final int MOST_LISTED = 1000;

  private final Table table;
  private final NumberedMessages<IssuedCertificate> all;

  IssuedCertificates(Table table) {
    this.table = table;
    all = new NumberedMessages<>(table, "R", IssuedCertificate.parser());
  }

  public boolean has(String id) {
    return table.get(idKey(id)) != null;
  }

  /** Oldest first. */
  public List<IssuedCertificate> of(String subject, long generation) {
    return indexOf(subject).after(0, MOST_LISTED).entrySet().stream()
        .filter(stub -> stub.getValue().getGeneration() == generation)
        .map(stub -> all.get(stub.getKey()).orElseThrow())
        .toList();
  }

  SortedMap<Long, IssuedCertificate> after(long number, int limit) {
    return all.after(number, limit);
  }

  void add(IssuedCertificate issued) {
    if (!has(issued.getId())) {
      table.put(idKey(issued.getId()), new byte[] {1});
      indexOf(issued.getSubject())
          .put(
              all.append(issued),
              IssuedCertificate.newBuilder().setGeneration(issued.getGeneration()).build());
    }
  }

  private NumberedMessages<IssuedCertificate> indexOf(String subject) {
    return new NumberedMessages<>(table, "Q" + subject + "\0", IssuedCertificate.parser());
  }

  private static byte[] idKey(String id) {
    return ("J" + id).getBytes(UTF_8);
  }
}

package dev.cenotaph.participant;

import dev.cenotaph.protocol.v1.Finding;
import dev.cenotaph.protocol.v1.SubjectPreview;
import dev.cenotaph.protocol.v1.Survey;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * The verifier of a store that has more to say than a count: which tables it covers, what is wrong
 * with it, and which rows it keeps. The node confirms erasures by {@link #inspect}. {@link #count}
 * still gives every row, so it includes the kept ones.
 *
 * <p>Calls come from several threads and may block, as for any {@link Verifier}.
 */
public interface Inspector extends Verifier {
  /**
   * Looks at the store afresh. It is called every second, before and after each batch of sweeps, at
   * the end of a patrol, and for each preview and page of an export. While it reports a fault, the
   * node sweeps, confirms and exports nothing, and no patrol is clean. An unnameable owner only
   * raises an alert.
   */
  Survey survey() throws IOException;

  /**
   * One finding for each target, from the stored records themselves. A store that ever reports
   * retained rows needs a {@link RetainingEngine}.
   */
  List<Finding> inspect(List<Target> targets) throws IOException;

  /**
   * False if every {@link #inspect} so far has given only a number of rows, and the store names no
   * tables. A pass then ends with its count, and reports no findings. It must not block.
   */
  default boolean hasFindings() {
    return true;
  }

  /** Kept rows are left out, as in a confirmation. */
  @Override
  default long recount(Target target) throws IOException {
    return inspect(List.of(target)).get(0).getRows();
  }

  /** What erasing the subject now would do. It changes nothing. */
  SubjectPreview preview(String subject) throws IOException;

  @Override
  default Optional<Inspector> asInspector() {
    return Optional.of(this);
  }
}

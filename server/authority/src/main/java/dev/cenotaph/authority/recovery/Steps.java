package dev.cenotaph.authority.recovery;

import com.google.protobuf.ByteString;
import dev.cenotaph.authority.state.View;
import dev.cenotaph.authority.state.v1.Change;
import dev.cenotaph.authority.state.v1.Command;
import dev.cenotaph.core.Io;
import dev.cenotaph.core.Positions;
import dev.cenotaph.protocol.v1.Mark;
import java.util.ArrayList;
import java.util.List;

/** The commands after a snapshot that made a fence, an event or a retirement, in their order. */
final class Steps {
  /**
   * @param command its number among all those after the snapshot, from 1
   * @param length of the fence log after it
   * @param events those that it wrote
   * @param retirements those that it asked for
   */
  record Step(long command, Mark mark, long length, Positions events, List<Change> retirements) {}

  private final List<Step> steps = new ArrayList<>();
  private long events;
  private long committedMark;

  /** The snapshot is step 0. */
  Steps(View snapshot) {
    add(0, snapshot, List.of());
  }

  void applied(long number, ByteString encoded, View after) {
    Command command = Io.call(() -> Command.parseFrom(encoded));
    committedMark = Math.max(committedMark, command.getCommittedMark());
    List<Change> retirements = command.getChangesList().stream().filter(Change::hasRetire).toList();
    if (after.position() > steps.get(steps.size() - 1).length
        || after.controls().saved().getEvents() > events
        || !retirements.isEmpty()) {
      add(number, after, retirements);
    }
  }

  List<Step> all() {
    return steps;
  }

  /** The highest mark that some command's proposer knew to be committed. */
  long committedMark() {
    return committedMark;
  }

  private void add(long number, View after, List<Change> retirements) {
    long before = events;
    events = after.controls().saved().getEvents();
    steps.add(
        new Step(
            number,
            after.controls().saved().getMark(),
            after.position(),
            Positions.range(before + 1, events),
            retirements));
  }
}

package dev.cenotaph.authority.state;

import dev.cenotaph.authority.state.v1.Deliveries;
import dev.cenotaph.authority.state.v1.Event;
import dev.cenotaph.authority.state.v1.SavedControls;
import dev.cenotaph.core.Positions;
import java.util.List;

/** The holds, tokens, alerts, events and deliveries of one {@link View}. */
public final class ControlView {
  private final ControlRecords records;
  private final HoldBook holds;
  private final SavedControls saved;

  ControlView(ControlRecords records, HoldBook holds, SavedControls saved) {
    this.records = records;
    this.holds = holds;
    this.saved = saved;
  }

  public HoldBook holds() {
    return holds;
  }

  /** All but the holds. */
  public SavedControls saved() {
    return saved;
  }

  /** Those of the events with these numbers that exist, oldest first. */
  public List<Event> events(Positions numbers) {
    return numbers.intersect(Positions.range(1, saved.getEvents())).stream()
        .mapToObj(records::event)
        .toList();
  }

  public Deliveries deliveries(String endpoint) {
    return saved.getDeliveriesList().stream()
        .filter(done -> done.getEndpoint().equals(endpoint))
        .findFirst()
        .orElse(Deliveries.getDefaultInstance());
  }

  ControlRecords records() {
    return records;
  }

  SavedControls toMessage() {
    return saved.toBuilder().setHolds(holds.toMessage()).build();
  }
}

import { get } from "./api.js";
import { download } from "./download.js";
import { number } from "./format.js";
import { button, input } from "./forms.js";
import { searchForm } from "./lists.js";
import { update } from "./dom.js";
import { card, code, facts, heading, muted, notice, row, stack } from "./widgets.js";

/** @param {Visit} visit */
export function reportPage({ query }) {
  const month = query.month ?? new Date().toISOString().slice(0, 7);
  const totals = stack(muted("Counting…"));
  const path = `/v1/reports/${encodeURIComponent(month)}`;
  get(`/v1/reports/${encodeURIComponent(month)}`).then(
    (report) =>
      update(
        totals,
        facts({
          Received: number(report.received),
          "Answered in time": number(report.answered_in_time),
          Late: number(report.late),
          "Open, and not due yet": number(report.open),
          Held: number(report.held),
          Waiting: number(report.waiting),
          Cancelled: number(report.cancelled),
          "Due date lost": number(report.undated),
          "With kept rows": number(report.retained),
          "With a lapse": number(report.lapsed),
        }),
        row(
          button("Download JSON", () => download(`report-${month}.json`, path), {
            class: "primary",
          }),
          button("Download CSV", () => download(`report-${month}.csv`, `${path}?format=csv`)),
        ),
      ),
    (error) => update(totals, notice("bad", error.message)),
  );
  return stack(
    heading("Monthly report"),
    card(
      null,
      searchForm("report", input("Month (UTC)", "month", { value: month, type: "month" })),
      totals,
    ),
    muted(
      "The requests that were received in the month, as they stand now. Both files are signed, and are checked offline with ",
      code("cenotaph verify"),
      ".",
    ),
  );
}

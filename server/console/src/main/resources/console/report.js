import { get, request } from "./api.js";
import { download, forSpreadsheets, save } from "./download.js";
import { moment, number } from "./format.js";
import { button, input } from "./forms.js";
import { searchForm } from "./lists.js";
import { live } from "./live.js";
import { update } from "./dom.js";
import { card, code, facts, heading, muted, row, stack } from "./widgets.js";

/** A report of a large month takes the authority seconds. */
const PAUSE_MS = 10_000;

/** @param {Visit} visit */
export function reportPage({ query, signal }) {
  const month = query.month ?? new Date().toISOString().slice(0, 7);
  const totals = stack(muted("Counting…"));
  const path = `/v1/reports/${encodeURIComponent(month)}`;

  /** The files are made now, so the totals are counted again with them. */
  const file = (label, work, attributes) =>
    button(label, () => work().then(() => refresh()), attributes);
  const csv = async () =>
    save(`report-${month}.csv`, forSpreadsheets([await request("GET", `${path}?format=csv`)]));
  const refresh = live({
    signal,
    pauseMs: PAUSE_MS,
    load: () => get(`/v1/reports/${encodeURIComponent(month)}`),
    failed: () => update(totals, muted("There is no report to show.")),
    show: (report) =>
      update(
        totals,
        facts({
          Month: report.month,
          "As of": moment(report.issued_at),
          Received: number(report.received),
          "Answered in time": number(report.answered_in_time),
          Late: number(report.late),
          "Open, and not due yet": number(report.open),
          "Held, and not due yet": number(report.held),
          "Waiting, and not due yet": number(report.waiting),
          Cancelled: number(report.cancelled),
          "Due date lost": number(report.undated),
          "With kept rows": number(report.retained),
          "With a lapse": number(report.lapsed),
        }),
        row(
          file("Download JSON", () => download(`report-${month}.json`, path), { class: "primary" }),
          file("Download CSV", csv),
        ),
      ),
  });
  const search = searchForm(
    "report",
    input("Month (UTC)", "month", { value: month, type: "month" }),
  );
  search.oninput = () => totals.replaceWith(muted("Press Search to count that month."));
  return stack(
    heading("Monthly report"),
    card(null, search, totals),
    muted(
      "The requests that were received in the month, as they stand now. Both files are signed, and are checked offline with ",
      code("cenotaph verify"),
      ".",
    ),
  );
}

import { listing, queryString } from "./api.js";
import { h } from "./dom.js";
import { download } from "./download.js";
import { moment, words } from "./format.js";
import { button, input } from "./forms.js";
import { remoteList, searchForm } from "./lists.js";
import { card, code, column, heading, muted, stack, table } from "./widgets.js";

const COMMON_TYPES = [
  "erasure_requested",
  "write_refused",
  "replay_refused",
  "erasure_held",
  "erasure_delayed",
  "erasure_repeated",
  "erasure_cancelled",
  "batch_approved",
  "policy_set",
  "due_date_changed",
  "hold_placed",
  "hold_lifted",
  "subject_exported",
  "subject_reopened",
  "lapse",
  "token_created",
  "token_revoked",
];
const NOT_DETAILS = [
  "at",
  "type",
  "subject",
  "store",
  "by",
  "log",
  "position",
  "boot_id",
  "sequence",
];

/** @type {Column<AuditEvent>[]} */
const COLUMNS = [
  column("Time", (e) => moment(e.at)),
  column("Event", (e) => h("strong", null, words(e.type))),
  column(
    "Subject",
    (e) =>
      e.subject &&
      h("a", { href: `#/erasures${queryString({ subject: e.subject })}` }, code(e.subject)),
  ),
  column("Store", (e) => e.store),
  column("By", (e) => e.by),
  column("Details", details),
];

/** @param {Visit} visit */
export function auditPage({ query, signal }) {
  const { subject, store, type, since, until } = query;
  const search = searchForm(
    "audit",
    input("Subject (exact)", "subject", { value: subject }),
    input("Store", "store", { value: store }),
    input("Type", "type", { value: type, list: "types" }),
    input("From (UTC)", "since", { value: since, type: "datetime-local" }),
    input("Before (UTC)", "until", { value: until, type: "datetime-local" }),
    h(
      "datalist",
      { id: "types" },
      COMMON_TYPES.map((value) => h("option", { value })),
    ),
  );
  const names = { store: asStored(store), type: asStored(type) };
  const matching = listing("/v1/audit", {
    subject,
    ...names,
    since: since && `${since}:00Z`,
    until: until && `${until}:00Z`,
  });
  let doubts = [];
  const list = remoteList({
    async source(cursor, limit, signal) {
      const page = await matching(cursor, limit, signal);
      doubts = page.items.length === 0 ? await unknownNames(names, signal) : [];
      return page;
    },
    signal,
    draw: (items) => table(COLUMNS, items, doubts.join(" ") || "No event matches."),
  });
  const checkpoint = button("Signed checkpoint", () =>
    download("checkpoint.json", "/v1/audit/checkpoint"),
  );
  return stack(
    heading("Audit trail", checkpoint),
    card(null, search, list.element),
    muted(
      "Oldest first. ",
      code("cenotaph audit-export"),
      " gives the whole trail with its signatures.",
    ),
  );
}

/** The table shows `write_refused` as "Write refused", and either may be typed. */
const asStored = (name) => name?.toLowerCase().replaceAll(" ", "_");

/** A misspelt name must not pass for proof that nothing happened. */
async function unknownNames(names, signal) {
  const doubts = [];
  for (const [field, name] of Object.entries(names).filter(([, name]) => name)) {
    const { items } = await listing("/v1/audit", { [field]: name })(null, 1, signal);
    if (items.length === 0)
      doubts.push(`No event in the whole trail has the ${field} "${name}". Check its spelling.`);
  }
  return doubts;
}

function details(event) {
  const rest = Object.entries(event).filter(
    ([name, value]) => !NOT_DETAILS.includes(name) && value !== null,
  );
  return muted(rest.map(([name, value]) => `${name.replaceAll("_", " ")}: ${value}`).join(" · "));
}

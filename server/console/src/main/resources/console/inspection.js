import { h } from "./dom.js";
import { count, moment } from "./format.js";
import { card, code, column, notice, numeric, table } from "./widgets.js";

export const faultName = ({ kind, name }) => `${kind.replaceAll("_", " ")} ${name}`;

const ONLY_ALERTS = [
  "unnameable_owner",
  "undated_rows",
  "not_following",
  "writes_lost",
  "damaged_rows",
  "disk_full",
  "server_changed",
];

const stopsErasures = ({ kind }) => !ONLY_ALERTS.includes(kind);

function effect(fault) {
  if (fault.kind === "server_changed") return "New ones are not acknowledged";
  if (!stopsErasures(fault)) return "Not held up";
  return fault.may_hold_erased_rows ? "All are partial" : "New ones stay partial";
}

/** @type {Column<Alert>[]} */
const FAULT_COLUMNS = [
  column("Node", (a) => a.node),
  column("Fault", (a) => h("strong", null, faultName(a.fault))),
  column("Detail", (a) => a.fault.detail),
  column("Erasures", (a) => effect(a.fault)),
];

/** A service need not give a date for the rows that it keeps. */
const end = (iso) => moment(iso) || "its owner deletes them";

/** @type {Column<Retained>[]} */
const KEPT_COLUMNS = [
  column("Store", (k) => k.store),
  column("Table", (k) => code(k.table)),
  numeric("Rows", (k) => k.rows),
  column("Why", (k) => k.why),
  column("Until", (k) => [end(k.until), k.held && ", and beyond that while a legal hold lasts"]),
];

/** @type {Column<TablePreview & {store: string}>[]} */
const TABLE_COLUMNS = [
  column("Store", (t) => t.store),
  column("Table", (t) => code(t.table)),
  numeric("Deleted", (t) => t.deleted),
  numeric("Anonymized", (t) => t.anonymized),
  numeric("Left for another owner", (t) => t.shared),
  column(
    "Kept",
    (t) => t.kept > 0 && [`${count(t.kept, "row")} (${t.why_kept}) until `, end(t.kept_until)],
  ),
  column("Blocking", (t) => t.blocking > 0 && `${count(t.blocking, "row")}: ${t.why_blocking}`),
];

/** @param {Alert[]} alerts */
export function faultsCard(alerts) {
  const faults = alerts.filter((alert) => alert.fault);
  return faults.length > 0 && card("Store faults", table(FAULT_COLUMNS, faults));
}

/** @param {Erasure} erasure */
export function keptCard({ retained }) {
  return retained.length > 0 && card("Kept rows", table(KEPT_COLUMNS, retained));
}

/** Takes the stores of a preview or of an erasure. */
export function spellingNotices(stores) {
  return Object.entries(stores).flatMap(([name, store]) =>
    store.stored_as.map((id) =>
      notice(
        "bad",
        `${name} has rows under the id `,
        code(id),
        ", which this erasure does not touch. Erase that id if it is the same person. If it is not, say so with ",
        code("cenotaph other-subject"),
        ".",
      ),
    ),
  );
}

/** @param {Preview["stores"]} stores */
export function previewDetails(stores) {
  const entries = Object.entries(stores);
  const tables = entries.flatMap(([store, said]) => said.tables.map((t) => ({ ...t, store })));
  return [
    spellingNotices(stores),
    entries.flatMap(([name, { faults }]) =>
      faults.map((fault) => notice("bad", `${name}: ${faultName(fault)}. ${fault.detail}`)),
    ),
    tables.length > 0 && table(TABLE_COLUMNS, tables),
  ];
}

import { queryString } from "./api.js";
import { h } from "./dom.js";
import { count, moment, relative, some, words } from "./format.js";
import { card, column, muted, table } from "./widgets.js";

const REFUSALS_SHOWN = 8;

/** @type {Column<AuditEvent>[]} */
const REFUSAL_COLUMNS = [
  column("When", (e) => relative(e.at)),
  column("Store", (e) => e.store),
  column("Reason", (e) => words(e.reason) + (e.type === "replay_refused" ? " (replay)" : "")),
  column(
    "Generation",
    (e) => `${e.observed_generation ?? "none"}, expected ${e.expected_generation}`,
  ),
];

const isRefusal = (event) => event.log === "refusals";
const auditLink = (text, query) => h("a", { href: `#/audit${queryString(query)}` }, text);

/**
 * `trail` is the first page of the subject's audit events.
 *
 * @param {Erasure} erasure
 */
export function timeline(erasure, trail) {
  const audited = trail.items
    .filter((event) => !isRefusal(event))
    .map((e) => [
      e.at ?? e.recovered_at,
      [
        words(e.type),
        e.erasure_id && e.erasure_id !== erasure.id && ` (${e.erasure_id})`,
        e.store && ` in ${e.store}`,
        e.by && ` by ${e.by}`,
        e.recovered_at && ", some time before",
      ],
    ]);
  const steps = [
    ...audited,
    ...bySecond(erasure, "verified_at", evidence),
    ...bySecond(erasure, "purged_at", () => "Bytes purged"),
  ]
    .sort(([a], [b]) => Date.parse(a) - Date.parse(b))
    .map(([at, text]) => h("li", null, text, moment(at)));
  const waiting =
    erasure.pending_stores.length + erasure.retained.length > 0 &&
    h(
      "li",
      { class: "open" },
      `Still waiting for ${some(erasure.pending_stores) || "kept rows to go"}`,
    );
  return card(
    "Timeline",
    h("ol", { class: "timeline" }, steps, waiting),
    trail.next &&
      muted(
        "Later events are in ",
        auditLink("the audit trail", { subject: erasure.subject }),
        ".",
      ),
  );
}

/** @param {Erasure["stores"][string]} store */
function evidence({ level, not_checked }) {
  if (not_checked) return "Not checked";
  if (level === "counted" || level === "sealed") return "Counted empty";
  return level === "attested" ? "Attested" : "Verified empty";
}

/** One step for all the stores that got to the same place within the same second. */
function bySecond(erasure, field, what) {
  const reached = Object.entries(erasure.stores).filter(([, store]) => store[field]);
  const groups = Map.groupBy(reached, ([, store]) => store[field].slice(0, 19) + what(store));
  return [...groups.values()].map((group) => {
    const [, first] = group[0];
    return [first[field], `${what(first)}: ${some(group.map(([name]) => name))}`];
  });
}

/** Takes the first page of the refusals that the erasure caused, as its certificate counts them. */
export function refusedWrites(erasure, { items: refusals, next }) {
  const all = auditLink("See all in the audit trail", { subject: erasure.subject });
  return card(
    "Refused writes",
    table(
      REFUSAL_COLUMNS,
      refusals.slice(0, REFUSALS_SHOWN),
      next ? "None among the subject's first events." : "None so far.",
    ),
    (refusals.length > 0 || next) &&
      muted(next && "At least ", count(refusals.length, "refusal"), ". ", all),
  );
}

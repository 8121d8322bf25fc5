import { get } from "./api.js";
import { batchLink } from "./batch-page.js";
import { h, update } from "./dom.js";
import { download, save } from "./download.js";
import { erasureActions } from "./erasure-actions.js";
import { due, waitsOnlyForKeptRows } from "./erasures.js";
import { count, hasPassed, moment, number, relative, some } from "./format.js";
import { button } from "./forms.js";
import { troublesOf } from "./health.js";
import { refusedWrites, timeline } from "./history.js";
import { holdsTable } from "./holds.js";
import { keptCard, spellingNotices } from "./inspection.js";
import { live } from "./live.js";
import {
  badge,
  card,
  code,
  column,
  facts,
  heading,
  muted,
  notice,
  numeric,
  progress,
  row,
  stack,
  stateBadge,
  table,
} from "./widgets.js";
import { writtenOffWords } from "./written-off.js";

const EVENTS_READ = 500;

/** @typedef {Progress & {name: string, pending: boolean, pendingNodes: string[], paused: boolean, trouble: string}} StoreLine */

const isLowerBound = (store) => store.verified_at && !store.count_exact;

function rowsRemoved(store) {
  if (!isLowerBound(store)) return number(store.rows_removed);
  return store.rows_removed ? `at least ${number(store.rows_removed)}` : "not counted";
}

/** @type {Column<StoreLine>[]} */
const STORE_COLUMNS = [
  column("Store", (s) => h("strong", null, s.name)),
  column("Status", storeStatus),
  {
    title: "Rows removed",
    class: "number",
    cell: rowsRemoved,
  },
  numeric("Attempts", (s) => s.attempts),
  column(
    "Last error",
    (s) =>
      [s.trouble, s.last_error].filter(Boolean).join(" ") ||
      (s.pending && s.attempts === 0 && muted("no report yet")),
  ),
  column("Next retry", (s) => s.pending && relative(s.retry_at)),
  column("Bytes purged", (s) => relative(s.purged_at) ?? muted("not yet")),
];

/** @param {Visit} visit */
export function erasurePage({ id, signal, operator, name, pulse }) {
  const body = stack();
  const controls = row();
  let paused = [];
  let health = null;
  pulse.watchHealth(signal, (now) => (health = now));
  pulse.watch(signal, ({ stores }) => (paused = stores.filter((s) => s.paused).map((s) => s.name)));
  const refresh = live({
    signal,
    pauseMs: 1000,
    async load() {
      const erasure = await get(`/v1/erasures/${id}`);
      const about = { subject: erasure.subject, limit: EVENTS_READ };
      const [trail, refusals] = await Promise.all([
        get("/v1/audit", about),
        erasure.generation && get("/v1/audit", { ...about, refused_by: erasure.generation }),
      ]);
      return { erasure, trail, refusals };
    },
    show({ erasure, trail, refusals }) {
      const stores = storesOf(erasure, paused).map((store) => ({
        ...store,
        trouble: troublesOf(health, store.pendingNodes),
      }));
      update(controls, operator && erasureActions(erasure, name, refresh));
      update(
        body,
        summary(erasure, stores),
        erasure.holds.length > 0 &&
          card("Legal holds", holdsTable(erasure.holds, operator, refresh)),
        keptCard(erasure),
        stores.length > 0 && card("Stores", table(STORE_COLUMNS, stores)),
        h(
          "div",
          { class: "columns" },
          timeline(erasure, trail),
          erasure.generation && stack(certificate(erasure), refusedWrites(erasure, refusals)),
        ),
      );
    },
  });
  return stack(heading(`${id.startsWith("h") ? "Request" : "Erasure"} ${id}`, controls), body);
}

/**
 * Those that are pending come first.
 *
 * @param {Erasure} erasure
 */
function storesOf(erasure, paused) {
  return Object.entries(erasure.stores)
    .map(([name, store]) => ({
      ...store,
      name,
      pending: erasure.pending_stores.includes(name),
      pendingNodes: erasure.pending_nodes.filter((node) => node.replace(/-\d+$/, "") === name),
      paused: paused.includes(name),
    }))
    .sort((a, b) => Number(b.pending) - Number(a.pending));
}

/** @param {StoreLine} store */
function storeStatus(store) {
  if (store.pending)
    return [
      badge("warn", store.lapses ? "◐ Rows came back" : "◐ Pending"),
      muted(some(store.pendingNodes)),
      store.waiting && muted("The store is at work."),
      store.waiting_for && muted(`Waiting for ${store.waiting_for}.`),
      store.paused && badge("hold", "Sweeps paused"),
    ];
  if (store.rows_kept > 0) return badge("hold", `Keeps ${count(store.rows_kept, "row")}`);
  if (store.verified_at && store.level !== "fenced") return weakerEvidence(store);
  return store.verified_at
    ? badge("good", "✓ Verified empty")
    : badge("bad", "Retired, never verified");
}

/** @param {StoreLine} store */
function weakerEvidence({ level, not_checked, reference, attested_by }) {
  if (not_checked) return badge("warn", "Not checked");
  if (level === "sealed") return badge("plain", "Counted empty, only writes fenced");
  return level === "counted"
    ? badge("plain", "Counted empty, no fence")
    : [
        badge("plain", `Attested by ${attested_by ?? "the store"}`),
        muted(`Reference: ${reference}`),
      ];
}

/** @param {Erasure} erasure */
function summary(erasure, stores) {
  const verified = stores.filter((s) => !s.pending && s.verified_at && s.level === "fenced").length;
  const rows = stores.reduce((sum, s) => sum + s.rows_removed, 0);
  let removed = `${count(rows, "row")} removed`;
  if (stores.some(isLowerBound)) removed = rows ? `at least ${removed}` : "rows not counted";
  const tally = `${number(verified)} of ${count(stores.length, "store")} verified empty, ${removed}`;
  return card(
    null,
    row(h("h2", { class: "subject" }, code(erasure.subject)), stateBadge(erasure.state)),
    h(
      "div",
      { role: "status", class: "stack" },
      verdict(erasure),
      erasure.awaited_stores?.length > 0 &&
        notice(
          "warn",
          `It is not acknowledged yet: ${erasure.awaited_stores.join(", ")} may still take the subject's writes, until a hub has set the guard there.`,
        ),
      cautions(erasure),
      spellingNotices(erasure.stores),
    ),
    stores.length > 0 &&
      h(
        "div",
        null,
        progress("Stores verified", verified, stores.length, erasure.state),
        muted(tally),
      ),
    facts({
      Ticket: erasure.ticket,
      "Requested by": erasure.requested_by,
      "Approved by": erasure.batch?.approved_by,
      Requested: moment(erasure.requested_at),
      "First complete": moment(erasure.first_completed_at),
      Due: due(erasure),
      Generation: erasure.generation,
    }),
  );
}

/** @param {Erasure} erasure */
function verdict(erasure) {
  if (waitsOnlyForKeptRows(erasure))
    return notice(
      "hold",
      "Not complete: some rows are kept by rule. The erasure completes once they are gone.",
    );
  switch (erasure.state) {
    case "partial":
      return notice(
        "warn",
        `Not complete: waiting for ${some(erasure.pending_stores, 6)}. ${erasure.reopened_at ? "Rows from before the erasure are hidden, but" : "Writes are refused and reads return nothing, but rows"} may remain.`,
      );
    case "settled":
      return notice(
        "plain",
        `Not complete: every store has answered, but the evidence from ${some(erasure.weaker_stores, 6)} is weaker than a count behind a fence.`,
      );
    case "held":
      return notice(
        "hold",
        "Nothing is erased. This request starts by itself when the last legal hold ends.",
        ["needs_approval", "waiting"].includes(erasure.batch?.state) && [
          " It also waits in ",
          brakes(erasure.batch),
        ],
      );
    case "waiting":
      return notice("hold", "Nothing is erased yet. This request waits in ", brakes(erasure.batch));
    case "cancelled":
      return notice("plain", `Cancelled by ${erasure.cancelled_by}. Nothing was erased.`);
    default:
      return cautions(erasure).length > 0
        ? notice("plain", "Every store in service has confirmed that no erased row is left.")
        : notice("good", "Every store has confirmed zero rows by an independent check.");
  }
}

/** @param {Batch} batch */
const brakes = ({ id, state, starts_at }) => [
  batchLink(id, `batch ${id}`),
  ".",
  state === "needs_approval" && " Another operator must approve it.",
  starts_at && [
    ` Its grace period ${hasPassed(starts_at) ? "ended" : "ends"} at `,
    moment(starts_at),
    ".",
  ],
];

/**
 * What keeps an erasure from meaning that no store holds the person.
 *
 * @param {Erasure} erasure
 */
function cautions({
  nothing_found,
  unconfirmed_stores,
  written_off_disks,
  reopened_at,
  reopened_by,
}) {
  return [
    nothing_found &&
      notice(
        "warn",
        "No store that was checked held a row of this id, so nothing was removed. Check it for a typo.",
      ),
    unconfirmed_stores.length > 0 &&
      notice(
        "warn",
        `Retired without confirming: ${unconfirmed_stores.join(", ")}. Not checked, so rows may remain there.`,
      ),
    ...written_off_disks.map((disk) => notice("warn", writtenOffWords(disk))),
    reopened_at &&
      notice(
        "warn",
        `Reopened by ${reopened_by} at `,
        moment(reopened_at),
        ". Rows written since then are not covered by this erasure.",
      ),
  ].filter(Boolean);
}

/** @param {Erasure} erasure */
function certificate({ id, pending_stores, first_answered_at }) {
  if (pending_stores.length > 0)
    return card(
      "Certificate",
      muted("None while the erasure is partial. It is issued once every store has confirmed."),
      first_answered_at && row(button("Last one issued", () => downloadIssued(id))),
    );
  const path = `/v1/erasures/${id}/certificate`;
  return card(
    "Certificate",
    muted("Signed, and checked offline with ", code("cenotaph verify"), "."),
    row(
      button("Download JSON", () => download(`certificate-${id}.json`, path), { class: "primary" }),
      button("Printable page", () => download(`certificate-${id}.html`, `${path}?format=html`)),
      button("Public key", () => download("public-key.pem", "/v1/public-key")),
    ),
  );
}

async function downloadIssued(id) {
  const { items } = await get(`/v1/erasures/${id}/certificates`);
  if (items.length === 0) throw new Error("No certificate of this erasure has been kept.");
  save(`certificate-${id}.json`, new Blob([JSON.stringify(items.at(-1), null, 2)]));
}

import { ask, chunks } from "./api.js";
import { h, update } from "./dom.js";
import { count, number, some } from "./format.js";
import { button } from "./forms.js";
import { previewDetails } from "./inspection.js";
import { localList } from "./lists.js";
import {
  badge,
  card,
  code,
  column,
  muted,
  notice,
  numeric,
  progress,
  row,
  stack,
  table,
  tile,
} from "./widgets.js";

const SUBJECTS_PER_CALL = 250;

const WARNINGS = {
  not_found: {
    tone: "bad",
    label: "Found nowhere",
    advice: "No store that answered has a row for this id. Check it for a typo.",
  },
  large: {
    tone: "warn",
    label: "Unusually large",
    advice: "Check that this id is one person's, and not a shared account.",
  },
  uncounted: {
    tone: "warn",
    label: "Not fully counted",
    advice: "A store gave no count, so there may be more rows.",
  },
  other_spelling: {
    tone: "bad",
    label: "Another spelling",
    advice: "A store has this id in another spelling, so the erasure would stay partial.",
  },
  blocked: { tone: "bad", label: "Blocked", advice: "Other rows would make the sweep fail." },
  store_fault: {
    tone: "bad",
    label: "Store fault",
    advice: "A store confirms no erasure until its fault is mended.",
  },
  waiting: {
    tone: "warn",
    label: "Waiting already",
    advice: "An earlier request waits in a batch, and this one will stay in that batch.",
  },
  held: {
    tone: "hold",
    label: "Legal hold",
    advice: "The request will be saved, and start when the last hold ends.",
  },
};

const warningBadge = (name) => badge(WARNINGS[name].tone, WARNINGS[name].label);
const withWarning = (previews, name) =>
  previews.filter((preview) => preview.warnings.includes(name)).length;
export const isReopened = ({ erased, generation }) => !erased && generation > 1;
const totalRows = (previews) => previews.reduce((sum, preview) => sum + preview.rows, 0);

/** What a confirmation should repeat. `subjects` includes those that have no preview. */
export function warningsInWords(previews, subjects) {
  const tallies = Object.entries(WARNINGS).map(([name, { label }]) => [
    label,
    withWarning(previews, name),
  ]);
  const found = [
    ...tallies,
    ["Reopened, and erased again", previews.filter(isReopened).length],
    ["Not previewed", subjects - previews.length],
  ].filter(([, n]) => n > 0);
  return [
    `${count(totalRows(previews), "row")} counted.`,
    ...found.map(([label, n]) => (subjects === 1 ? `${label}.` : `${label}: ${number(n)}.`)),
  ].join(" ");
}

/** The previews, without the warnings of holds that have ended since. */
export async function withoutEndedHolds(previews) {
  const ended = new Set();
  const held = previews.filter((preview) => preview.warnings.includes("held"));
  for (const part of chunks(held, SUBJECTS_PER_CALL)) {
    const { items } = await ask("/v1/previews", { subjects: part.map((p) => p.subject) });
    items.filter((now) => !now.warnings.includes("held")).forEach((now) => ended.add(now.subject));
  }
  return previews.map((preview) =>
    ended.has(preview.subject)
      ? { ...preview, warnings: preview.warnings.filter((name) => name !== "held") }
      : preview,
  );
}

export const countHeld = (previews) => withWarning(previews, "held");

/** @param {Preview} preview */
export function singlePreview(preview) {
  const { stores, warnings, erased, rows } = preview;
  const columns = [
    column("Store", ([name]) => name),
    column("Rows", ([, store]) =>
      store.rows === null ? `unknown: ${store.error}` : number(store.rows),
    ),
  ];
  return [
    warnings.map((name) =>
      notice(
        WARNINGS[name].tone,
        h("strong", null, WARNINGS[name].label),
        `. ${WARNINGS[name].advice}`,
      ),
    ),
    erased &&
      notice(
        "plain",
        "An erasure of this subject has been acknowledged already. Asking again leads to it.",
      ),
    isReopened(preview) &&
      notice("warn", "This subject was erased before, and has been reopened since."),
    table(columns, Object.entries(stores)),
    previewDetails(stores),
    muted(`${count(rows, "row")} in all, replicas included.`),
  ];
}

/** Previews a file's entries under a progress bar, until all are done or the operator skips the rest. */
export async function countRows(entries, area, signal) {
  const previews = [];
  const meter = stack();
  let skipped = false;
  area.replaceChildren(
    card("Counting rows", meter, row(button("Skip the rest of the count", () => (skipped = true)))),
  );
  for (const part of chunks(entries, SUBJECTS_PER_CALL)) {
    if (skipped || signal.aborted) break;
    update(
      meter,
      progress("Subjects counted", previews.length, entries.length),
      muted(`${number(previews.length)} of ${number(entries.length)}`),
    );
    const { items } = await ask("/v1/previews", {
      subjects: part.map((entry) => entry.subject),
    }).catch((error) => {
      area.replaceChildren(
        notice("bad", `The count failed, and nothing was erased. ${error.message}`),
      );
      throw error;
    });
    previews.push(
      ...items.map(({ subject, rows, warnings, erased, generation, batch_id, stores }) => ({
        batch_id,
        subject,
        rows,
        warnings,
        erased,
        generation,
        where: where(stores),
      })),
    );
  }
  return previews;
}

const isPlain = (preview) => preview.warnings.length === 0 && !isReopened(preview);

/** @param {Preview["stores"]} stores */
function where(stores) {
  const holding = Object.entries(stores).filter(([, store]) => store.rows !== 0);
  return some(
    holding.map(([name, store]) => `${name} ${store.rows === null ? "?" : number(store.rows)}`),
    6,
  );
}

/**
 * Those with a warning come first, so that a long file cannot hide them. `spares` is whether
 * reopened subjects are left alone.
 */
export function batchPreview(entries, previews, spares, controls) {
  const lines = previews
    .map((preview, i) => ({ ...entries[i], ...preview }))
    .sort((a, b) => Number(isPlain(a)) - Number(isPlain(b)));
  const columns = [
    column("Line", (p) => p.line),
    column("Subject", (p) => code(p.subject)),
    numeric("Rows", (p) => p.rows),
    column("By store", (p) => p.where),
    column("Check", (p) => [
      p.warnings.map(warningBadge),
      p.erased && badge("plain", "Requested before"),
      isReopened(p) && badge("warn", spares ? "Reopened, left alone" : "Reopened, erased again"),
    ]),
  ];
  const tiles = Object.keys(WARNINGS)
    .filter((name) => withWarning(previews, name))
    .map((name) => tile(warningBadge(name), withWarning(previews, name)));
  const unseen = entries.length - previews.length;
  return [
    h(
      "div",
      { class: "tiles" },
      tile("Subjects", entries.length),
      tile("Rows", totalRows(previews)),
      tiles,
    ),
    unseen > 0 &&
      notice(
        "warn",
        `Not previewed, but erased with the rest unless reopened: ${count(unseen, "subject")}.`,
      ),
    controls,
    localList(lines, (part) => table(columns, part)),
  ];
}

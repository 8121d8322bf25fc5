import { h } from "./dom.js";
import { number } from "./format.js";

/** Each state has its own word and mark, so that colour is never all that tells them apart. */
const STATES = {
  complete: ["good", "✓ Complete"],
  settled: ["plain", "○ Settled"],
  partial: ["warn", "◐ Partial"],
  held: ["hold", "‖ Held"],
  waiting: ["hold", "… Waiting"],
  cancelled: ["plain", "✕ Cancelled"],
};

export const badge = (tone, text) => h("span", { class: `badge ${tone}` }, text);
export const stateBadge = (state) => badge(...STATES[state]);
export const notice = (tone, ...content) => h("div", { class: `notice ${tone}` }, content);
export const muted = (...content) => h("p", { class: "muted" }, content);
export const row = (...content) => h("div", { class: "row" }, content);
export const stack = (...content) => h("div", { class: "stack" }, content);
export const code = (text) => h("code", null, text);
export const erasureLink = (id, text = id) => h("a", { href: `#/erasures/${id}` }, text);

export function heading(title, ...controls) {
  return h("header", { class: "row spread" }, h("h1", { tabindex: -1 }, title), controls);
}

export function card(title, ...content) {
  return h("section", { class: "card stack" }, title && h("h2", { tabindex: -1 }, title), content);
}

export function tile(label, value, href) {
  return h(
    href ? "a" : "div",
    { class: "card tile", href },
    h("span", null, label),
    h("b", null, number(value)),
  );
}

export function facts(pairs) {
  const known = Object.entries(pairs).filter(([, value]) => value);
  return h(
    "dl",
    { class: "facts" },
    known.map(([name, value]) => h("div", null, h("dt", null, name), h("dd", null, value))),
  );
}

/** @type {<T>(title: string, cell: (item: T) => unknown) => Column<T>} */
export const column = (title, cell) => ({ title, cell });
/** @type {<T>(title: string, value: (item: T) => number) => Column<T>} */
export const numeric = (title, value) => ({
  title,
  cell: (item) => number(value(item)),
  class: "number",
});

/**
 * A column that is `false` is left out.
 *
 * @template T
 * @param {(Column<T> | false)[]} columns
 * @param {T[]} items
 */
export function table(columns, items, emptyText) {
  if (items.length === 0) return h("p", { class: "empty" }, emptyText);
  const shown = columns.filter((c) => c !== false);
  const head = shown.map((c) => h("th", { scope: "col", class: c.class }, c.title));
  const rows = items.map((item) =>
    h(
      "tr",
      null,
      shown.map((c) => h("td", { class: c.class }, c.cell(item))),
    ),
  );
  return h(
    "div",
    { class: "scroll" },
    h("table", null, h("thead", null, h("tr", null, head)), h("tbody", null, rows)),
  );
}

export function progress(label, value, max, kind) {
  return h("progress", { "aria-label": label, value, max, class: kind });
}

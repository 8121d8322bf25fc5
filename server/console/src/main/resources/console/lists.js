import { queryString } from "./api.js";
import { h, update } from "./dom.js";
import { number } from "./format.js";
import { button, form, submit } from "./forms.js";
import { live } from "./live.js";
import { muted, row, stack } from "./widgets.js";

const PAGE_ITEMS = 50;

function pager(text, previous, next) {
  const controls = row(
    button("Previous", previous, { disabled: !previous }),
    button("Next", next, { disabled: !next }),
  );
  return (previous || next) && h("div", { class: "row spread" }, muted(text), controls);
}

/**
 * A list of the API, a page at a time, so that its length costs the browser nothing. `source` is a
 * function such as `listing` gives.
 *
 * @template T
 * @param {{source: Source<T>, signal: AbortSignal, pauseMs?: number,
 *   draw: (items: T[]) => unknown}} what
 */
export function remoteList({ source, signal, pauseMs, draw }) {
  const element = stack(h("p", { class: "empty" }, "Searching…"));
  let cursors = [null];
  const turnTo = (wanted) => () => {
    cursors = wanted;
    return refresh();
  };
  const refresh = live({
    signal,
    pauseMs,
    load: () => source(cursors.at(-1), PAGE_ITEMS, signal),
    failed: () => update(element, h("p", { class: "empty" }, "The search failed.")),
    show: ({ items, next }) =>
      update(
        element,
        draw(items),
        pager(
          `Page ${cursors.length}`,
          cursors.length > 1 && turnTo(cursors.slice(0, -1)),
          !!next && turnTo([...cursors, next]),
        ),
      ),
  });
  return { element, refresh };
}

/** A list that the browser holds, a page at a time. */
export function localList(items, draw) {
  const element = stack();
  const show = (from) => {
    const to = Math.min(from + PAGE_ITEMS, items.length);
    const place = `${number(from + 1)} to ${number(to)} of ${number(items.length)}`;
    update(
      element,
      draw(items.slice(from, to)),
      pager(
        place,
        from > 0 && (() => show(from - PAGE_ITEMS)),
        to < items.length && (() => show(to)),
      ),
    );
  };
  show(0);
  return element;
}

/** Keeps a search in the address, so that it can be shared, reloaded and gone back to. */
export function searchForm(route, ...fields) {
  const search = (query) => {
    const hash = `#/${route}${queryString(query)}`;
    if (location.hash === hash) dispatchEvent(new Event("hashchange"));
    else location.hash = hash;
  };
  const element = form("row", search, fields, submit("Search"));
  element.role = "search";
  return element;
}

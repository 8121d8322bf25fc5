import { h, update } from "./dom.js";
import { moment } from "./format.js";
import { notice } from "./widgets.js";

const failures = new Map();

/** Says so while anything on the page is out of date. */
export const trouble = h("div", { class: "trouble", role: "alert" });

function report(source, failure) {
  if (failure) failures.set(source, failure);
  else failures.delete(source);
  const [first] = failures.values();
  update(
    trouble,
    first &&
      notice(
        "bad",
        first.message.replace(/\.?$/, "."),
        first.since && [" What you see is from ", moment(first.since), "."],
      ),
  );
}

/**
 * Loads and shows something now, and again after each pause, until the signal ends it. With no
 * pause it repeats only after a failure. `failed` is told of each failure before the first
 * showing. Returns a function that does it at once.
 *
 * @template T
 * @param {{signal: AbortSignal, pauseMs?: number, load: () => Promise<T>,
 *   show: (loaded: T) => void, failed?: () => void}} what
 */
export function live({ signal, pauseMs, load, show, failed }) {
  let timer;
  let since;
  let latest = 0;
  async function refresh() {
    clearTimeout(timer);
    const turn = ++latest;
    const current = () => turn === latest && !signal.aborted;
    let waitMs = pauseMs;
    try {
      if (!document.hidden || !since) {
        const loaded = await load();
        if (!current()) return;
        show(loaded);
        since = new Date().toISOString();
        report(refresh, null);
      }
    } catch (error) {
      if (!current()) return;
      report(refresh, { message: error.message, since });
      if (!since) failed?.();
      waitMs = error.status === 400 ? 0 : (pauseMs ?? 2000);
    }
    if (waitMs) timer = setTimeout(refresh, waitMs);
  }
  signal.addEventListener("abort", () => {
    clearTimeout(timer);
    report(refresh, null);
  });
  refresh();
  return refresh;
}

import { get } from "./api.js";
import { live } from "./live.js";

const PAUSE_MS = 2000;
const KEPT_MS = 10 * 60_000;

/** Samples the cluster's counts, stores, alerts and nodes on every page, so that plots have a past. */
export function startPulse(signal) {
  /** @type {Sample[]} */
  const samples = [];
  const events = new EventTarget();
  const refresh = live({
    signal,
    pauseMs: PAUSE_MS,
    load: () =>
      Promise.all([
        get("/v1/erasures/counts"),
        get("/v1/stores"),
        get("/v1/alerts"),
        get("/v1/nodes"),
      ]),
    show([counts, stores, alerts, nodes]) {
      const atMs = Date.now();
      // A refresh out of turn replaces its sample, since a rate over a short gap would be a spike.
      if (samples.at(-1)?.atMs > atMs - PAUSE_MS / 2) samples.pop();
      samples.push({
        atMs,
        counts,
        stores: stores.items,
        alerts: alerts.items,
        nodes: nodes.items,
      });
      while (samples[0].atMs < atMs - KEPT_MS) samples.shift();
      events.dispatchEvent(new Event("sample"));
    },
  });

  /**
   * Calls back with the latest sample and all of them, now and after each new one.
   *
   * @param {AbortSignal} until
   * @param {(latest: Sample, all: Sample[]) => void} listener
   */
  function watch(until, listener) {
    const call = () => samples.length && listener(samples.at(-1), samples);
    events.addEventListener("sample", call, { signal: until });
    call();
  }
  return { watch, refresh };
}

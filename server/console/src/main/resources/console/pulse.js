import { get } from "./api.js";
import { live } from "./live.js";

const PAUSE_MS = 2000;
const KEPT_MS = 10 * 60_000;

/** Samples the cluster's counts, stores, alerts and health on every page, so that plots have a past. */
export function startPulse(signal) {
  /** @type {Sample[]} */
  const samples = [];
  const events = new EventTarget();
  const refresh = live({
    signal,
    pauseMs: PAUSE_MS,
    load: () => Promise.all([get("/v1/erasures/counts"), get("/v1/stores"), get("/v1/alerts")]),
    show([counts, stores, alerts]) {
      const atMs = Date.now();
      // A refresh out of turn replaces its sample, since a rate over a short gap would be a spike.
      if (samples.at(-1)?.atMs > atMs - PAUSE_MS / 2) samples.pop();
      samples.push({
        atMs,
        counts,
        stores: stores.items,
        alerts: alerts.items.filter((alert) => alert.fault || alert.erasure_id),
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

  // It is asked for by itself, since it still answers when the authority has no majority.
  /** @type {Health | null | undefined} */
  let health;
  live({
    signal,
    pauseMs: PAUSE_MS,
    load: () => get("/v1/health").catch(() => null),
    show(now) {
      health = now;
      events.dispatchEvent(new Event("health"));
    },
  });

  /**
   * Like `watch`. The health is null while it cannot be had.
   *
   * @param {AbortSignal} until
   * @param {(health: Health | null) => void} listener
   */
  function watchHealth(until, listener) {
    const call = () => health !== undefined && listener(health);
    events.addEventListener("health", call, { signal: until });
    call();
  }
  return { watch, watchHealth, refresh };
}

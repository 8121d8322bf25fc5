import { h, update } from "./dom.js";
import { faultsCard } from "./inspection.js";
import { count, moment, number, relative, words } from "./format.js";
import { peakOf, plot } from "./plot.js";
import { storeControls } from "./store-controls.js";
import {
  badge,
  card,
  code,
  column,
  erasureLink,
  heading,
  muted,
  numeric,
  stack,
  table,
} from "./widgets.js";
import { writtenOffWords } from "./written-off.js";

const ALERTS_SHOWN = 20;

/** @type {Column<Alert>[]} */
const ALERT_COLUMNS = [
  column("Subject", (a) => erasureLink(a.erasure_id, code(a.subject))),
  column("Node", (a) => a.node),
  numeric("Attempts", (a) => a.attempts),
  column("Last error", (a) => a.last_error),
  column("Next retry", (a) => relative(a.retry_at)),
];

/** @param {Visit} visit */
export function storesPage({ signal, operator, pulse }) {
  const [alarms, plots, list] = [stack(), h("div", { class: "columns" }), stack()];
  /** @type {Sample[]} */
  let samples = [];
  let nodes = null;
  function draw() {
    if (samples.length === 0 || !nodes) return;
    const { stores, alerts } = samples.at(-1);
    const failing = alerts.filter((alert) => !alert.fault);
    const disks = stores.flatMap((store) => store.written_off_disks);
    const partial = samples.map((s) => [s.atMs, s.counts.partial]);
    update(
      alarms,
      faultsCard(alerts),
      failing.length > 0 &&
        card(
          `Sweeps that keep failing (${number(failing.length)})`,
          table(ALERT_COLUMNS, failing.slice(0, ALERTS_SHOWN)),
        ),
    );
    update(
      plots,
      plotCard("Partial erasures", partial),
      plotCard("Completed per second", completions(samples)),
    );
    /** @type {(Column<Store> | false)[]} */
    const columns = [
      column("Store", (s) => [
        h("strong", null, s.name),
        muted(
          s.level && `${s.level} `,
          s.kind,
          s.directory && ", directory",
          s.fence && `, fence: ${s.fence.replaceAll("_", " ")}`,
          layout(s),
        ),
      ]),
      column("Health", (s) => health(s, nodes)),
      numeric("Backlog", (s) => s.backlog),
      column("Trend", (s) => plot(`Backlog of ${s.name}`, backlogs(samples, s.name))),
      column("Last receipt", lastReceipt),
      column(
        "Patrol covered",
        (s) =>
          relative(s.patrol.covered_since) ??
          `${Math.round(s.patrol.covered * 100)}% of first pass`,
      ),
      operator && column("Sweeps", (s) => s.state !== "retired" && storeControls(s, pulse.refresh)),
    ];
    update(
      list,
      card(
        null,
        table(columns, stores),
        muted(
          "Backlog counts the fence log entries that a store's slowest node has yet to confirm.",
        ),
      ),
      disks.length > 0 &&
        card(
          "Written-off disks",
          disks.map((disk) => h("p", null, writtenOffWords(disk))),
        ),
    );
  }
  pulse.watch(signal, (_, all) => {
    samples = all;
    draw();
  });
  pulse.watchHealth(signal, (now) => {
    nodes = now?.nodes;
    draw();
  });
  return stack(heading("Stores"), alarms, plots, list);
}

/** @param {Store} store */
function layout({ nodes }) {
  const shards = new Set(nodes.map((node) => node.shard)).size;
  const copies = nodes.length / shards;
  return [shards > 1 && ` × ${shards}`, copies > 1 && `, ${copies} copies`];
}

/** @param {Store} store */
function health(store, nodes) {
  if (store.state === "retired") return badge("plain", "Retired");
  const named = (test) => [...new Set(store.nodes.filter(test).map((node) => node.name))];
  const quarantined = named((node) => node.quarantined_since && !node.written_off);
  const idle = nodes.filter(
    ({ name, state, ...node }) =>
      node.store === store.name &&
      !["serving", "written_off"].includes(state) &&
      !(state === "quarantined" && quarantined.includes(name)),
  );
  return [
    idle.map(({ name, state }) => badge("bad", `${words(state)}: ${name}`)),
    quarantined.map((name) => badge("bad", `Quarantined: ${name}`)),
    named((node) => node.written_off).map((name) => badge("bad", `Written off: ${name}`)),
    store.state === "faulty"
      ? badge("bad", "Faulty")
      : store.backlog > 0
        ? badge("warn", "◐ Behind")
        : idle.length + quarantined.length === 0 && badge("good", "✓ No backlog"),
    store.patrol.open_lapses > 0 && badge("bad", count(store.patrol.open_lapses, "lapse")),
    store.paused && badge("hold", "Paused"),
    store.longest_lease_ms && badge("plain", "Has used a lease"),
    store.rows_per_s && badge("plain", `${number(store.rows_per_s)} rows/s`),
  ];
}

/**
 * That of the node which has been quiet the longest.
 *
 * @param {Store} store
 */
function lastReceipt({ nodes }) {
  const counted = nodes.filter((node) => !node.written_off);
  return relative(counted.map((node) => node.last_receipt_at ?? "").sort()[0]) ?? "none";
}

/** @param {Sample[]} samples */
function backlogs(samples, name) {
  return samples.map(({ atMs, stores }) => [
    atMs,
    stores.find((s) => s.name === name)?.backlog ?? 0,
  ]);
}

/** @param {Sample[]} samples */
function completions(samples) {
  const finished = ({ counts }) => counts.complete + counts.settled;
  return samples.slice(1).map((now, i) => {
    const perS =
      ((finished(now) - finished(samples[i])) * 1000) / Math.max(1, now.atMs - samples[i].atMs);
    return [now.atMs, Math.max(0, Math.round(perS * 10) / 10)];
  });
}

function plotCard(title, points) {
  const caption = points.length
    ? [
        muted("Since ", moment(new Date(points[0][0]).toISOString())),
        muted(`now ${number(points.at(-1)[1])}, peak ${number(peakOf(points))}`),
      ]
    : muted("Collecting samples…");
  return card(title, plot(title, points), h("div", { class: "row spread" }, caption));
}

import { get } from "./api.js";
import { h, update } from "./dom.js";
import { count, moment, number, relative, some, words } from "./format.js";
import { input } from "./forms.js";
import { searchForm } from "./lists.js";
import { live } from "./live.js";
import { badge, card, column, heading, muted, notice, stack, table, tile } from "./widgets.js";

const SHOWN = 50;
const TROUBLES_SHOWN = 10;

/** The worst first. */
const SHARD_STATES = {
  out: ["bad", "✕ Out"],
  short: ["warn", "◐ Short of a copy"],
  whole: ["good", "✓ Whole"],
};

/** @type {Column<Health["shards"][number]>[]} */
const SHARD_COLUMNS = [
  column("Shard", (s) => h("strong", null, `${s.store} ${s.shard}`)),
  column("State", (s) => badge(SHARD_STATES[s.state][0], SHARD_STATES[s.state][1])),
  column("Primary", (s) => s.primary),
  column("In sync", (s) => s.in_sync.join(", ")),
  column("Missing", (s) => s.missing.join(", ")),
];

/** @type {Column<Health["nodes"][number]>[]} */
const NODE_COLUMNS = [
  column("Node", (n) => h("strong", null, n.name)),
  column("State", (n) => badge(n.state === "serving" ? "good" : "bad", words(n.state))),
  column("Last heard", (n) => relative(n.last_heard_at) ?? "not lately"),
];

/** @type {Column<Health["takeovers"][number]>[]} */
const TAKEOVER_COLUMNS = [
  column("When", (t) => moment(t.at)),
  column("Shard", (t) => `${t.store} ${t.shard}`),
  column("From", (t) => t.from),
  column("To", (t) => t.to),
];

/** @type {Column<Item<"/v1/moves">>[]} */
const MOVE_COLUMNS = [
  column("Shard", (m) => `${m.store} ${m.shard}`),
  column("From", (m) => m.from),
  column("To", (m) => m.to),
  column("State", (m) => words(m.state)),
];

/** One line above every page. It is always there, so that no button moves when a node dies. */
export function healthBanner(pulse, signal) {
  const line = (tone, text) => h("a", { class: `notice ${tone}`, href: "#/health" }, text);
  const element = h("div", { class: "banner", role: "status" }, line("plain", "Asking the nodes…"));
  pulse.watchHealth(signal, (/** @type {Health | null} */ health) => {
    if (!health) return update(element, line("bad", "The cluster's health is not known."));
    const { troubles } = health;
    if (troubles.length === 0) return update(element, line("plain", "✓ Every node serves."));
    const [tone, word] = troubles[0].outage ? ["bad", "✕ Outage"] : ["warn", "◐ Degraded"];
    update(
      element,
      line(
        tone,
        `${word}: ${troubles
          .slice(0, TROUBLES_SHOWN)
          .map((t) => t.text)
          .join(" ")}`,
      ),
    );
  });
  return element;
}

/** @param {Visit} visit */
export function healthPage({ query, signal, pulse }) {
  const [summary, changes, details] = [stack(), stack(), stack()];
  const chosen = (item) => !query.store || item.store === query.store;
  pulse.watchHealth(signal, (health) => {
    if (!health) return;
    const { troubles, nodes, shards, takeovers } = health;
    const inState = (state) => shards.filter((shard) => shard.state === state);
    const storeNodes = nodes.filter((node) => node.store && chosen(node));
    update(
      summary,
      troubles.slice(0, TROUBLES_SHOWN).map((t) => notice(t.outage ? "bad" : "warn", t.text)),
      troubles.length > TROUBLES_SHOWN &&
        muted(`And ${number(troubles.length - TROUBLES_SHOWN)} more.`),
      h(
        "div",
        { class: "tiles" },
        Object.entries(SHARD_STATES).map(([state, [tone, text]]) =>
          tile(badge(tone, text), inState(state).length),
        ),
        tile("Nodes down", nodes.filter((node) => node.state === "down").length),
      ),
    );
    update(
      details,
      firstOf("Shards", SHARD_COLUMNS, Object.keys(SHARD_STATES).flatMap(inState).filter(chosen)),
      h(
        "div",
        { class: "columns" },
        firstOf(
          "Authority nodes",
          NODE_COLUMNS,
          nodes.filter((node) => !node.store),
        ),
        firstOf(
          "Store nodes",
          NODE_COLUMNS,
          storeNodes.sort((a, b) => Number(a.state === "serving") - Number(b.state === "serving")),
        ),
      ),
      firstOf("Recent takeovers", TAKEOVER_COLUMNS, takeovers.filter(chosen)),
    );
  });
  live({
    signal,
    pauseMs: 2000,
    load: () => Promise.all([get("/v1/moves"), get("/v1/splits")]),
    show: ([moves, splits]) =>
      update(
        changes,
        splits.items.map((s) =>
          notice(
            "plain",
            `${s.store} is being split into ${count(s.to_shards, "shard")}: ${s.state}.`,
          ),
        ),
        moves.items.length > 0 && firstOf("Moves in progress", MOVE_COLUMNS, moves.items),
      ),
  });
  const search = searchForm("health", input("Store (exact)", "store", { value: query.store }));
  return stack(heading("Health", search), summary, changes, details);
}

/** What is wrong with these nodes, or the empty string. */
export const troublesOf = (/** @type {Health | null} */ health, nodes) =>
  some((health?.troubles ?? []).filter((t) => nodes.includes(t.node)).map((t) => t.text));

/** A cluster may have thousands, so the caller puts the worst first. */
function firstOf(title, columns, items) {
  return card(
    title,
    table(columns, items.slice(0, SHOWN), "None."),
    items.length > SHOWN && muted(`The first ${SHOWN} of ${number(items.length)}.`),
  );
}

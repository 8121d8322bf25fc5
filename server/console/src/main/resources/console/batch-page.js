import { change, get, listing } from "./api.js";
import { h, update } from "./dom.js";
import { count, moment, words } from "./format.js";
import { button, confirmation } from "./forms.js";
import { remoteList } from "./lists.js";
import { live } from "./live.js";
import {
  badge,
  card,
  code,
  column,
  erasureLink,
  facts,
  heading,
  row,
  stack,
  table,
  tile,
} from "./widgets.js";

const STATES = {
  needs_approval: ["warn", "Needs approval"],
  waiting: ["hold", "… Waiting"],
  started: ["plain", "Started"],
  cancelled: ["plain", "✕ Cancelled"],
};

/** @type {Column<Item<"/v1/batches/{id}/requests">>[]} */
const COLUMNS = [
  column("Subject", (r) => erasureLink(r.id, code(r.subject))),
  column("Request", (r) => r.id),
  column("State", (r) => words(r.state)),
];

export const batchLink = (id, text = id) => h("a", { href: `#/brakes/${id}` }, text);
export const batchState = ({ state }) => badge(...STATES[state]);

/** @param {Visit} visit */
export function batchPage({ id, signal, operator }) {
  const [summary, controls] = [stack(), row()];
  const refresh = live({
    signal,
    pauseMs: 1000,
    load: () => get(`/v1/batches/${id}`),
    show(batch) {
      update(controls, operator && actions(batch, refresh));
      update(
        summary,
        card(
          null,
          row(batchState(batch)),
          facts({
            Ticket: batch.ticket,
            "Requested by": batch.requested_by,
            Requested: moment(batch.requested_at),
            "Grace ends": moment(batch.starts_at),
            "Approved by": batch.approved_by,
            "Cancelled by": batch.cancelled_by,
          }),
        ),
        h(
          "div",
          { class: "tiles" },
          ["waiting", "held", "cancelled", "erased"].map((state) =>
            tile(words(state), batch[state]),
          ),
        ),
      );
    },
  });
  const requests = remoteList({
    source: listing(`/v1/batches/${id}/requests`),
    signal,
    pauseMs: 2000,
    draw: (items) => table(COLUMNS, items),
  });
  return stack(heading(`Batch ${id}`, controls), summary, card("Subjects", requests.element));
}

/** What an approval leads to. */
export function approvalWords({ requested_by, starts_at }) {
  const when = Date.parse(starts_at) > Date.now() ? "when the grace period ends" : "at once";
  return `${requested_by} asked for this. Erasing starts ${when}, and cannot be undone.`;
}

/** @param {Batch} batch */
function actions(batch, refresh) {
  const { id, state, waiting, held, repeats } = batch;
  async function approve() {
    const title = `Approve erasing ${count(waiting, "subject")}?`;
    if (
      !(await confirmation({
        title,
        text: approvalWords(batch),
        typed: String(waiting),
        verb: "Approve",
      }))
    )
      return;
    await change(`/v1/batches/${id}/approve?subjects=${batch.subjects}`);
    await refresh();
  }
  async function cancel() {
    const others = repeats
      ? " Later calls asked for some of them too, and are cancelled with it. Send again those that should stand. The audit trail lists those of other tokens or tickets as erasure_repeated."
      : "";
    const text = `${count(waiting + held, "subject")} will not be erased.${others}`;
    if (!(await confirmation({ title: `Withdraw batch ${id}?`, text, verb: "Withdraw batch" })))
      return;
    await change(`/v1/batches/${id}/cancel`);
    await refresh();
  }
  return [
    state === "needs_approval" && button("Approve batch…", approve, { class: "danger" }),
    state !== "cancelled" && waiting + held > 0 && button("Cancel batch…", cancel),
  ];
}

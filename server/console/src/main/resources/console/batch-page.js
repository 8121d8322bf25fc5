import { change, get, listing } from "./api.js";
import { h, update } from "./dom.js";
import { summaries } from "./file-list.js";
import { count, hasPassed, moment, number } from "./format.js";
import { button, confirmation, freshConfirmation, lastingToast } from "./forms.js";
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
  notice,
  row,
  stack,
  stateBadge,
  table,
  tile,
} from "./widgets.js";

const STATES = {
  needs_approval: ["warn", "Needs approval"],
  waiting: ["hold", "… Waiting"],
  started: ["plain", "Started"],
  cancelled: ["plain", "✕ Cancelled"],
};

/** @type {Column<{id: string, subject: string, state: string}>[]} */
const COLUMNS = [
  column("Subject", (r) => erasureLink(r.id, code(r.subject))),
  column("Request", (r) => r.id),
  column("State", (r) => stateBadge(r.state)),
];

export const batchLink = (id, text = id) => h("a", { href: `#/brakes/${id}` }, text);
export const batchState = ({ state, growing, waiting }) => [
  badge(...STATES[state]),
  growing && waiting > 0 && badge("warn", "Growing"),
];

const GROWING = "Its file has not been sent to its end, so more subjects may join it.";
export const REPEATS_END =
  "Send again those that should stand. The audit trail lists those of other tokens or tickets as erasure_repeated.";
const tooLate = ({ id, erased }) =>
  `Batch ${id} was cancelled too late for ${count(erased, "subject")}. An erasure that has started cannot be undone.`;

/** @param {Visit} visit */
export function batchPage({ id, signal, operator, name }) {
  const [summary, controls] = [stack(), row()];
  const refresh = live({
    signal,
    pauseMs: 1000,
    load: () => get(`/v1/batches/${id}`),
    show(batch) {
      update(controls, operator && actions(batch, name, refresh));
      update(
        summary,
        card(
          null,
          row(batchState(batch)),
          batch.growing && batch.waiting > 0 && notice("warn", GROWING),
          batch.state === "cancelled" && batch.erased > 0 && notice("bad", tooLate(batch)),
          facts({
            Ticket: batch.ticket,
            "Requested by": batch.requested_by,
            Requested: moment(batch.requested_at),
            [hasPassed(batch.starts_at) ? "Grace ended" : "Grace ends"]: moment(batch.starts_at),
            "Approved by": batch.approved_by,
            "Cancelled by": batch.cancelled_by,
          }),
        ),
        h(
          "div",
          { class: "tiles" },
          tile("Waiting", batch.waiting),
          batch.also_held > 0 && tile("Of those, under a legal hold", batch.also_held),
          batch.moved > 0 && tile("Waiting in a later batch", batch.moved),
          tile("Waiting only for a hold", batch.held),
          tile("Cancelled", batch.cancelled),
          tile("Started", batch.erased),
        ),
      );
    },
  });
  const requests = remoteList({
    source: requestsOf(id),
    signal,
    pauseMs: 2000,
    draw: (items) => table(COLUMNS, items),
  });
  return stack(heading(`Batch ${id}`, controls), summary, card("Subjects", requests.element));
}

/** A request that has started has the state of its erasure, which may be partial. */
const requestsOf = (id) => async (cursor, limit, signal) => {
  const { items, next } = await listing(`/v1/batches/${id}/requests`)(cursor, limit, signal);
  const erasures = await summaries(items.map((r) => r.erasure_id).filter(Boolean), signal);
  return {
    items: items.map((r) => ({ ...r, state: (erasures.get(r.erasure_id) ?? r).state })),
    next,
  };
};

/** What an approval of so many subjects leads to, of whom `held` are under a legal hold. */
export function approvalWords({ requested_by, starts_at }, subjects, held) {
  const when = Date.parse(starts_at) > Date.now() ? "when the grace period ends" : "at once";
  const start =
    held === subjects
      ? "Erasing waits for a legal hold to end"
      : `Erasing starts ${when}${held ? `, except for ${number(held)} under a legal hold` : ""}`;
  return `${requested_by} asked for this. ${start}, and cannot be undone.`;
}

/** @param {Batch} batch */
function actions(batch, name, refresh) {
  const { id, state, waiting, repeats } = batch;
  const open = waiting + batch.moved + batch.held;
  async function approve() {
    const question = (now) => ({
      title: `Approve erasing ${count(now.waiting, "subject")}?`,
      text:
        approvalWords(now, now.waiting, now.also_held) +
        (now.growing ? ` ${GROWING} They will need an approval of their own.` : ""),
      typed: String(now.waiting),
      verb: "Approve",
    });
    const seen = await freshConfirmation(() => get(`/v1/batches/${id}`), question);
    if (!seen) return;
    await change(`/v1/batches/${id}/approve?subjects=${seen.subjects}`);
    await refresh();
  }
  async function cancel() {
    const others = repeats
      ? ` Later calls asked for some of them too, and are cancelled with it. ${REPEATS_END}`
      : "";
    const text = `${count(open, "subject")} will not be erased, unless their wait ends first.${others}${batch.shared ? " Other operators have asked for some of them too, and those requests stand." : ""}`;
    if (!(await confirmation({ title: `Withdraw batch ${id}?`, text, verb: "Withdraw batch" })))
      return;
    const cancelled = await change(`/v1/batches/${id}/cancel`);
    if (cancelled.erased > 0) lastingToast("bad", tooLate(cancelled));
    await refresh();
  }
  return [
    state === "needs_approval" &&
      batch.requested_by !== name &&
      button("Approve batch…", approve, { class: "danger" }),
    state !== "cancelled" && open > 0 && button("Cancel batch…", cancel),
  ];
}

import { change, get, listing } from "./api.js";
import { batchLink, batchState } from "./batch-page.js";
import { h, update } from "./dom.js";
import { count, duration, relative } from "./format.js";
import { button, confirmation, input } from "./forms.js";
import { remoteList } from "./lists.js";
import { live } from "./live.js";
import { card, column, heading, muted, notice, numeric, row, stack, table } from "./widgets.js";

/** @type {Column<Batch>[]} */
const COLUMNS = [
  column("Batch", (b) => batchLink(b.id)),
  column("State", batchState),
  numeric("Waiting", (b) => b.waiting),
  column("Ticket", (b) => b.ticket),
  column("Requested", (b) => [relative(b.requested_at), ` by ${b.requested_by}`]),
  column("Grace ends", (b) => relative(b.starts_at)),
];

/** @param {Visit} visit */
export function brakesPage({ signal, operator }) {
  const policy = stack();
  const refresh = live({
    signal,
    pauseMs: 3000,
    load: () => get("/v1/policy"),
    show: (now) => update(policy, policyCard(now, operator, refresh)),
  });
  const batches = remoteList({
    source: listing("/v1/batches"),
    signal,
    pauseMs: 2000,
    draw: (items) => table(COLUMNS, items, "No request waits for the brakes."),
  });
  return stack(heading("Brakes"), policy, card("Waiting batches", batches.element));
}

export const loneWords = (name) =>
  `A revocation left nobody but ${name} who could cancel a request, so each of their requests needs an approval. Add another operator's token to the grants in each authority node's node.json.`;

function inWords({ grace_s, approve_above }) {
  const grace = grace_s ? `Each request waits ${duration(grace_s)}.` : "There is no grace period.";
  const approval =
    approve_above === null
      ? "No request needs a second approver."
      : `An operator's requests beyond ${count(approve_above, "subject")} in an hour need a second approver.`;
  return `${grace} ${approval}`;
}

/** @param {Answer<"get", "/v1/policy">} policy */
function policyCard(policy, operator, refresh) {
  const { proposal } = policy;
  async function approve() {
    if (
      !(await confirmation({
        title: "Loosen the brakes?",
        text: inWords(proposal),
        verb: "Loosen",
      }))
    )
      return;
    await change(`/v1/policy/proposals/${proposal.id}/approve`);
    await refresh();
  }
  const withdraw = () => change(`/v1/policy/proposals/${proposal.id}/cancel`).then(refresh);
  return card(
    "Policy",
    h("p", null, inWords(policy)),
    muted(
      "Both brakes come before the erasure. Until then nothing is hidden or removed, and the request can be cancelled.",
    ),
    policy.lone_operators.map((name) => notice("warn", loneWords(name))),
    policy.lacks_second_operator &&
      notice(
        "warn",
        "There is only one operator. The next operator's token that is created counts as the second person, so create it now and hand it over.",
      ),
    proposal &&
      notice(
        "hold",
        stack(
          h(
            "p",
            null,
            `Proposed by ${proposal.proposed_by}, and waiting for another operator: ${inWords(proposal)}`,
          ),
          operator &&
            row(button("Approve proposal…", approve), button("Withdraw proposal", withdraw)),
        ),
      ),
    operator && row(button("Change policy…", () => edit(policy, refresh))),
  );
}

async function edit({ grace_s, approve_above }, refresh) {
  const given = await confirmation({
    title: "Change the policy",
    text: "A tighter policy applies at once, to later requests. A looser one waits for another operator.",
    fields: [
      input("Grace period in seconds (a day is 86400)", "grace", {
        type: "number",
        min: 0,
        required: true,
        value: String(grace_s),
      }),
      input("Subjects an hour without an approver (empty for any number)", "limit", {
        type: "number",
        min: 0,
        value: String(approve_above ?? ""),
      }),
    ],
    verb: "Save policy",
    tone: "primary",
  });
  if (!given) return;
  await change("/v1/policy", {
    grace_s: Number(given.grace),
    ...(given.limit ? { approve_above: Number(given.limit) } : { no_approval: true }),
  });
  await refresh();
}

import { change, get, listing, order } from "./api.js";
import { h, update } from "./dom.js";
import { endOfDay, moment, number, relative, words } from "./format.js";
import {
  button,
  confirmation,
  form,
  freshConfirmation,
  input,
  select,
  submit,
  toast,
} from "./forms.js";
import { remoteList, searchForm } from "./lists.js";
import { live } from "./live.js";
import { badge, card, code, column, heading, muted, notice, row, stack, table } from "./widgets.js";

/** @param {Visit} visit */
export function holdsPage({ query, signal, operator }) {
  const { element, refresh } = remoteList({
    source: listing("/v1/holds", { subject: query.subject, state: query.state }),
    signal,
    pauseMs: 3000,
    draw: (holds) => holdsTable(holds, operator, refresh),
  });

  const doubt = h("div", { role: "status" });

  async function place({ subject, reason, expires }, fields) {
    const { state, warnings, cautions } = await change("/v1/holds", {
      subject,
      reason,
      expires_at: endOfDay(expires),
    });
    if (state !== "active")
      throw new Error(
        `The hold on ${subject} was placed, and has ended since. Place it again if it is still needed.`,
      );
    fields.reset();
    toast("hold", `${subject} is under a legal hold.`);
    update(
      doubt,
      cautions.map((text) => notice("warn", text)),
      warnings.length > 0 &&
        notice(
          "bad",
          `No store that answered has a row of ${subject}. If the id is mistyped, the person is not protected.`,
        ),
    );
    await refresh();
  }

  const placing = card(
    "Place a hold",
    muted("A request to erase a held subject is saved, and starts when its last hold ends."),
    form(
      "row",
      place,
      input("Subject", "subject", { required: true }),
      input("Reason", "reason", { required: true, maxlength: 1000 }),
      input("Last day (optional, UTC)", "expires", { type: "date" }),
      submit("Place hold"),
    ),
    doubt,
  );
  const search = searchForm(
    "holds",
    input("Subject (exact)", "subject", { value: query.subject }),
    select(
      "Show",
      "state",
      [
        ["", "Active"],
        ["all", "Active and ended"],
      ],
      query.state,
    ),
  );
  return stack(
    heading("Legal holds"),
    recoveryNotice(signal, operator),
    operator && placing,
    card(null, search, element),
  );
}

/** Empty, unless the authority is on old disks, or is recovered and its holds are unconfirmed. */
function recoveryNotice(signal, operator) {
  const element = h("div", { hidden: true });
  const refresh = live({
    signal,
    pauseMs: 3000,
    load: () => get("/v1/holds/counts"),
    show: ({ confirmed, rollback, stores_closed }) => {
      const outage = rollback ?? stores_closed;
      element.hidden = confirmed && !outage;
      if (outage) {
        update(element, notice("bad", `${outage}.`));
        return;
      }
      update(
        element,
        !confirmed &&
          notice(
            "warn",
            stack(
              h(
                "p",
                null,
                "The authority was recovered, or has restarted and waits for its store nodes, so it may have lost holds. Nobody is erased until an operator confirms them. First place each missing hold again, and cancel again each request that was withdrawn.",
              ),
              row(
                h("a", { href: "#/erasures?state=held" }, "Held requests"),
                operator && button("Confirm holds…", () => confirmHolds(refresh)),
              ),
            ),
          ),
      );
    },
  });
  return element;
}

async function confirmHolds(refresh) {
  const { holds, held_requests } = await get("/v1/holds/counts");
  const text = `Holds in force: ${number(holds)}. Held requests: ${number(held_requests)}. Erasures are accepted from now on. A subject whose hold is missing can be erased, and that cannot be undone.`;
  if (!(await confirmation({ title: "Is every hold in force?", text, verb: "Confirm holds" })))
    return;
  await order("/v1/holds/confirm");
  toast("plain", "Confirmed the holds. Erasures are accepted.");
  await refresh();
}

export function holdsTable(holds, operator, refresh) {
  /** @type {(Column<Hold> | false)[]} */
  const columns = [
    column("Subject", (hold) => code(hold.subject)),
    column("State", (hold) => badge(hold.state === "active" ? "hold" : "plain", words(hold.state))),
    column("Reason", (hold) => hold.reason),
    column("Placed", (hold) => [relative(hold.placed_at), ` by ${hold.placed_by}`]),
    column("Ends", (hold) => moment(hold.ended_at ?? hold.expires_at) ?? "when lifted"),
    operator &&
      column(
        "Action",
        (hold) =>
          hold.state === "active" &&
          button("Lift", () => lift(hold, refresh), {
            "aria-label": `Lift hold ${hold.id} on ${hold.subject}`,
          }),
      ),
  ];
  return table(columns, holds, "No hold matches.");
}

/** @param {Hold} hold */
async function lift({ id, subject }, refresh) {
  const question = ({ if_lifted = null }) => ({
    title: `Lift the hold on ${subject}?`,
    text: if_lifted?.detail ?? "The hold has ended already.",
    verb: "Lift hold",
  });
  if (!(await freshConfirmation(() => get(`/v1/holds/${id}`), question))) return;
  const { started_erasure_id } = await change(`/v1/holds/${id}/lift`);
  if (started_erasure_id) location.hash = `#/erasures/${started_erasure_id}`;
  else await refresh();
}

import { change, get, UnknownOutcome } from "./api.js";
import { loneWords } from "./brakes.js";
import { h, update } from "./dom.js";
import { relative, words } from "./format.js";
import { button, confirmation, form, input, lastingToast, select, submit } from "./forms.js";
import { live } from "./live.js";
import { badge, card, code, column, heading, notice, row, stack, table } from "./widgets.js";

const ROLES = [
  ["auditor", "Auditor: reads"],
  ["operator", "Operator: erases and controls"],
  ["writer", "Writer: uses the stores"],
];

/** @param {Token} token */
function state({ revoked_at, revoked_by, counts_as }) {
  if (revoked_at) return badge("plain", `Revoked by ${revoked_by}`);
  return counts_as
    ? badge("warn", `Counts as ${counts_as} until approved`)
    : badge("good", "Active");
}

/** @param {Visit} visit */
export function tokensPage({ signal, operator }) {
  const list = card(null);
  const secret = h("div", { role: "status" });
  /** @type {(Column<Token> | false)[]} */
  const columns = [
    column("Name", (t) => h("strong", null, t.name)),
    column("Role", (t) => words(t.role)),
    column("Stores", (t) => t.role === "writer" && (t.stores.join(", ") || "all")),
    column("Created", (t) =>
      t.created_at ? [relative(t.created_at), ` by ${t.created_by}`] : "with the cluster",
    ),
    column("State", state),
    operator &&
      column(
        "Action",
        (t) =>
          !t.revoked_at &&
          row(
            t.counts_as &&
              button("Approve", () => approve(t), { "aria-label": `Approve ${t.name}` }),
            button("Revoke", () => revoke(t.name), { "aria-label": `Revoke ${t.name}` }),
          ),
      ),
  ];
  const refresh = live({
    signal,
    pauseMs: 5000,
    load: () => get("/v1/tokens"),
    show: ({ items }) => update(list, table(columns, items)),
  });

  async function create({ name, role, stores }, fields) {
    const { token } = await change("/v1/tokens", {
      name,
      role,
      stores: stores.split(/[\s,]+/).filter(Boolean),
    }).catch((error) => {
      if (error instanceof UnknownOutcome)
        error.message += ` If ${name} is listed below, its secret is lost: revoke it, and choose another name.`;
      throw error;
    });
    fields.reset();
    update(
      secret,
      notice("good", `Copy the token of ${name} now; it is not shown again: `, code(token)),
    );
    await refresh();
  }

  async function approve({ name, counts_as }) {
    const text = `It then counts as a person of its own, and can approve the requests of ${counts_as}. Check first that someone other than ${counts_as} has it.`;
    if (!(await confirmation({ title: `Approve ${name}?`, text, verb: "Approve token" }))) return;
    await change(`/v1/tokens/${name}/approve`);
    await refresh();
  }

  async function revoke(name) {
    const text = "It stops working on every node, and its name cannot be used again.";
    if (!(await confirmation({ title: `Revoke ${name}?`, text, verb: "Revoke token" }))) return;
    const { lone_operators } = await change(`/v1/tokens/${name}/revoke`);
    lone_operators?.forEach((lone) => lastingToast("warn", loneWords(lone)));
    await refresh();
  }

  const fields = [
    input("Name", "name", { required: true }),
    select("Role", "role", ROLES),
    input("A writer's stores (empty for all)", "stores"),
  ];
  return stack(
    heading("Access"),
    operator && card("Create a token", form("row", create, fields, submit("Create token")), secret),
    list,
  );
}

import { get, session } from "./api.js";
import { auditPage } from "./audit.js";
import { batchPage } from "./batch-page.js";
import { brakesPage } from "./brakes.js";
import { h } from "./dom.js";
import { erasurePage } from "./erasure.js";
import { erasuresPage } from "./erasures.js";
import { button, form, input, submit } from "./forms.js";
import { healthBanner, healthPage } from "./health.js";
import { holdsPage } from "./holds.js";
import { intakePage } from "./intake.js";
import { trouble } from "./live.js";
import { startPulse } from "./pulse.js";
import { reportPage } from "./report.js";
import { storesPage } from "./stores.js";
import { tokensPage } from "./tokens.js";
import { heading, muted, notice, stack } from "./widgets.js";

const SECTIONS = [
  { route: "erasures", title: "Erasures", page: erasuresPage, detail: erasurePage },
  { route: "intake", title: "New erasure", page: intakePage, operatorOnly: true },
  { route: "brakes", title: "Brakes", page: brakesPage, detail: batchPage },
  { route: "holds", title: "Legal holds", page: holdsPage },
  { route: "stores", title: "Stores", page: storesPage },
  { route: "health", title: "Health", page: healthPage },
  { route: "audit", title: "Audit trail", page: auditPage },
  { route: "report", title: "Report", page: reportPage },
  { route: "tokens", title: "Access", page: tokensPage },
];
const REFUSED = "This token is not valid, or has been revoked.";

const app = document.getElementById("app");
const brand = () =>
  h(
    "div",
    { class: "brand" },
    h("img", { src: "/console/icon.svg", alt: "", width: 26 }),
    "Cenotaph",
  );

function showSignIn(problem) {
  session.end();
  document.title = "Sign in · Cenotaph";
  const signIn = ({ token }) => {
    // Anything else could not be sent as a header, which would look like a node that is down.
    if (!/^[!-~]+$/.test(token)) return showSignIn(REFUSED);
    session.start(token);
    return enter();
  };
  const fields = [
    input("Token", "token", { type: "password", required: true }),
    submit("Sign in"),
    muted("Use an operator's or auditor's token. It is kept until this tab closes."),
  ];
  const message = problem && h("div", { role: "alert" }, notice("bad", problem));
  app.replaceChildren(
    h(
      "main",
      { class: "card stack sign-in" },
      h("h1", null, brand()),
      message,
      form("stack", signIn, fields),
    ),
  );
  app.querySelector("input").focus();
}

async function enter() {
  try {
    const me = await get("/v1/me");
    if (me.role === "writer") showSignIn("A writer's token cannot use the console.");
    else showConsole(me);
  } catch (error) {
    showSignIn(error.status === 401 ? REFUSED : error.message);
  }
}

function showConsole(me) {
  const signedIn = new AbortController();
  const { signal } = signedIn;
  const operator = me.role === "operator";
  const sections = SECTIONS.filter((section) => operator || !section.operatorOnly);
  const links = sections.map(({ route, title }) => h("a", { href: `#/${route}` }, title));
  const pulse = startPulse(signal);
  const content = h("div");
  let visit = new AbortController();

  function signOut(problem) {
    signedIn.abort();
    visit.abort();
    document.getElementById("toasts").replaceChildren();
    showSignIn(problem);
  }

  function route() {
    visit.abort();
    visit = new AbortController();
    const [, name, id, search] =
      location.hash.match(/^#\/([a-z]+)(?:\/([bh]?\d+))?(?:\?(.*))?$/) ?? [];
    const section = location.hash ? sections.find((other) => other.route === name) : sections[0];
    const page = id ? section?.detail : section?.page;
    const query = Object.fromEntries(new URLSearchParams(search));
    content.replaceChildren(
      page
        ? page({ id, query, signal: visit.signal, operator, name: me.name, pulse })
        : stack(heading("No such page")),
    );
    links.forEach((link, i) => (link.ariaCurrent = sections[i] === section ? "page" : null));
    const title = content.querySelector("h1");
    document.title = `${title.textContent} · Cenotaph`;
    title.focus();
  }

  const who = h(
    "div",
    { class: "who" },
    `${me.name} (${me.role})`,
    button("Sign out", () => signOut()),
  );
  const side = h(
    "aside",
    { class: "side" },
    brand(),
    h("nav", { "aria-label": "Sections" }, links),
    who,
  );
  app.replaceChildren(
    h(
      "div",
      { class: "shell" },
      side,
      h("main", null, trouble, healthBanner(pulse, signal), content),
    ),
  );
  addEventListener("hashchange", route, { signal });
  addEventListener("hashchange", pulse.refresh, { signal });
  addEventListener("token-refused", () => signOut(REFUSED), { signal });
  route();
}

if (session.token()) enter();
else showSignIn();

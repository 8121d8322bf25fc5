import { UnknownOutcome } from "./api.js";
import { h } from "./dom.js";
import { notice } from "./widgets.js";

const TOAST_MS = 8000;
const MOST_TOASTS = 5;

function pop(tone, ...content) {
  const toasts = document.getElementById("toasts");
  const message = toasts.appendChild(notice(tone, content));
  toasts.scrollTop = toasts.scrollHeight;
  return message;
}

export function toast(tone, text) {
  const passing = document.querySelectorAll("#toasts > :not([data-lasting])");
  if (passing.length >= MOST_TOASTS) passing[0].remove();
  const message = pop(tone, text);
  setTimeout(() => message.remove(), TOAST_MS);
}

/** For what the operator must not miss by looking away. Only its own repeat takes its place. */
export function lastingToast(tone, text) {
  for (const shown of document.querySelectorAll("#toasts > [data-lasting]"))
    if (shown.getAttribute("data-lasting") === text) shown.remove();
  const message = pop(
    tone,
    text,
    " ",
    button("Dismiss", () => message.remove()),
  );
  message.dataset.lasting = text;
}

/** Runs one press at a time, and reports its failure. Disabling the control would drop the focus. */
async function act(control, work) {
  if (control.ariaBusy) return;
  control.ariaBusy = "true";
  try {
    await work();
  } catch (error) {
    if (error instanceof UnknownOutcome)
      lastingToast(
        "warn",
        `It is not known whether this took effect, so look or ask again. The call was ${error.call}. ${error.message}`,
      );
    else toast("bad", error.message);
  } finally {
    control.ariaBusy = null;
  }
}

export function button(text, work, attributes) {
  return h(
    "button",
    {
      type: "button",
      onclick: (event) => act(event.currentTarget, () => work(event)),
      ...attributes,
    },
    text,
  );
}

export const submit = (text) => h("button", { class: "primary" }, text);

/** Calls `work` with the fields by name, and the form. */
export function form(layout, work, ...content) {
  const element = h("form", { class: layout }, content);
  element.onsubmit = (event) => {
    event.preventDefault();
    act(element, () => work(values(element), element));
  };
  return element;
}

export function values(element) {
  const fields = [...new FormData(element)];
  return Object.fromEntries(
    fields.map(([name, value]) => [name, value instanceof File ? value : value.trim()]),
  );
}

export function input(label, name, attributes) {
  return h(
    "label",
    null,
    label,
    h("input", { name, autocomplete: "off", spellcheck: "false", ...attributes }),
  );
}

/** `options` are pairs of a value and its label. */
export function select(label, name, options, chosen = "") {
  const items = options.map(([value, text]) =>
    h("option", { value, selected: value === chosen }, text),
  );
  return h("label", null, label, h("select", { name }, items));
}

/**
 * Asks a question that rests on how things stand, and asks the server again after a yes. Resolves
 * to what the question was made from, or to null for no.
 *
 * @template T
 * @param {() => Promise<T>} load
 * @param {(now: T) => Parameters<typeof confirmation>[0]} question
 */
export async function freshConfirmation(load, question) {
  const seen = await load();
  const asked = question(seen);
  if (!(await confirmation(asked))) return null;
  const now = question(await load());
  if (now.title !== asked.title || now.text !== asked.text)
    throw new Error(`Nothing was done, because things have changed. ${now.text}`);
  return seen;
}

/**
 * Asks before something is done. Resolves to the fields' values, or to null for no. Cancel comes
 * first and takes the focus, so a second press of Enter does nothing. `typed` must be typed out.
 */
export function confirmation({ title, text, verb, fields = [], typed = "", tone = "danger" }) {
  const echo = typed ? input(`Type ${typed} to confirm`, "typed", { required: true }) : null;
  const dialog = h("dialog", { "aria-label": title });
  let answer = null;
  const accept = (given) => {
    answer = given;
    dialog.close();
  };
  const buttons = h(
    "div",
    { class: "row" },
    button("Cancel", () => dialog.close()),
    h("button", { class: tone }, verb),
  );
  dialog.append(
    form("stack", accept, h("h2", null, title), h("p", null, text), fields, echo, buttons),
  );
  echo?.addEventListener("input", ({ target }) =>
    target.setCustomValidity(target.value.trim() === typed ? "" : `Type ${typed}`),
  );
  // The question belongs to the page that asked it.
  addEventListener("hashchange", () => dialog.close(), { once: true });
  document.getElementById("app").append(dialog);
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      dialog.remove();
      resolve(answer);
    };
  });
}

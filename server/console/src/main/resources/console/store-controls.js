import { order } from "./api.js";
import { button, confirmation, input, toast } from "./forms.js";
import { row } from "./widgets.js";

/** @param {Store} store */
export function storeControls({ name, rows_per_s }, refresh) {
  async function send(verb, body, done) {
    await order(`/v1/stores/${name}/${verb}`, body);
    toast("plain", done);
    await refresh();
  }

  const pause = () =>
    send("pause", undefined, `Paused the sweeps of ${name}. Its erasures stay partial.`);
  const resume = () => send("resume", undefined, `Resumed the sweeps of ${name}.`);
  const retry = () => send("retry", undefined, `Asked ${name} to retry now.`);

  async function limit() {
    const answer = await confirmation({
      title: `Limit the sweeps of ${name}`,
      text: "Slower sweeps keep erasures partial for longer. Leave it empty for no limit.",
      fields: [
        input("Rows per second", "rate", { type: "number", min: 1, step: 1, value: rows_per_s }),
      ],
      verb: "Set limit",
      tone: "primary",
    });
    if (answer)
      await send(
        "limit",
        { rows_per_s: answer.rate ? Number(answer.rate) : null },
        `Set the limit of ${name}.`,
      );
  }

  async function retire() {
    const answer = await confirmation({
      title: `Retire ${name}?`,
      text: "Erasures will no longer wait for it, and certificates will list it as unconfirmed. Its data is not erased. This cannot be undone.",
      fields: [input("Reason", "reason", { required: true, maxlength: 1000 })],
      typed: name,
      verb: "Retire store",
    });
    if (answer) await send("retire", { reason: answer.reason }, `Retired ${name}.`);
  }

  // No button changes its meaning, and the second click of a double click does nothing, since the
  // first may have moved another button under the pointer.
  const control = (text, work) =>
    button(text, (event) => event.detail < 2 && work(), { "aria-label": `${text} ${name}` });
  return row(
    control("Pause", pause),
    control("Resume", resume),
    control("Retry", retry),
    control("Limit", limit),
    control("Retire", retire),
  );
}

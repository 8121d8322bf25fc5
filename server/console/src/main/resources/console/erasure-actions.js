import { change, get, order } from "./api.js";
import { approvalWords, REPEATS_END } from "./batch-page.js";
import { endOfDay, some } from "./format.js";
import { button, confirmation, freshConfirmation, input, toast } from "./forms.js";

/**
 * The buttons of an erasure's page.
 *
 * @param {Erasure} erasure
 */
export function erasureActions(erasure, name, refresh) {
  const { id, subject, state, generation, pending_stores, batch } = erasure;
  const waits = state === "held" || state === "waiting";
  const pending = pending_stores.length > 0;

  /** A button that asks first, and then makes a change with the answers. */
  const asking = (label, question, act) =>
    button(label, async () => {
      const given = await confirmation(question());
      if (!given) return;
      await act(given);
      await refresh();
    });

  async function retry() {
    const { stores } = await order(`/v1/erasures/${id}/retry`);
    toast("plain", `Asked ${some(stores)} to retry now.`);
  }
  const dueDate = () => ({
    title: `Change the due date of ${subject}?`,
    text: `It is now ${erasure.due_at?.slice(0, 10) ?? "unknown"}. The audit trail keeps both dates and the reason for good.`,
    fields: [
      input("New due date (UTC)", "due", { type: "date", required: true }),
      input("Reason", "reason", { required: true, maxlength: 1000 }),
    ],
    verb: "Change date",
    tone: "primary",
  });
  async function approve() {
    const question = (now) => ({
      title: `Approve erasing ${subject}?`,
      text: approvalWords(now.batch, 1, Math.min(1, now.holds.length)),
      verb: "Approve",
    });
    if (!(await freshConfirmation(() => get(`/v1/erasures/${id}`), question))) return;
    await change(`/v1/erasures/${id}/approve`);
    await refresh();
  }
  const withdrawal = () => ({
    title: `Withdraw request ${id}?`,
    text:
      (erasure.other_request_ids.length > 0
        ? `${subject} will still be erased, by ${some(erasure.other_request_ids)}.`
        : `${subject} will not be erased when its ${state === "held" ? "holds end" : "wait ends"}.`) +
      (erasure.repeated
        ? ` Later calls asked for this subject too, and are cancelled with it. ${REPEATS_END}`
        : ""),
    verb: "Withdraw request",
  });
  const reopening = () => ({
    title: `Reopen ${subject}?`,
    text: "The stores will accept new rows for this customer. Nothing that was erased comes back.",
    verb: "Reopen",
    tone: "primary",
  });
  return [
    pending && button("Retry now", retry),
    (waits || (pending && !erasure.first_answered_at)) &&
      asking("Change due date…", dueDate, ({ due, reason }) =>
        change(`/v1/erasures/${id}/due-date`, { due_at: endOfDay(due), reason }),
      ),
    waits &&
      batch?.state === "needs_approval" &&
      erasure.requested_by !== name &&
      button("Approve this request…", approve),
    waits && asking("Cancel request", withdrawal, () => change(`/v1/erasures/${id}/cancel`)),
    generation &&
      !pending &&
      !erasure.reopened_at &&
      asking("Reopen subject…", reopening, () =>
        change(`/v1/subjects/${encodeURIComponent(subject)}/reopen`, {
          expected_generation: generation,
        }),
      ),
  ];
}

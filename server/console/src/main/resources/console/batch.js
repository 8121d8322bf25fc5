import { call, chunks, session, UnknownOutcome } from "./api.js";
import { batchLink } from "./batch-page.js";
import { h, update } from "./dom.js";
import { downloadCsv } from "./download.js";
import { keepFileList } from "./file-list.js";
import { count, number } from "./format.js";
import { button, lastingToast } from "./forms.js";
import { localList } from "./lists.js";
import {
  badge,
  card,
  code,
  column,
  erasureLink,
  muted,
  notice,
  progress,
  row,
  stack,
  table,
  tile,
} from "./widgets.js";

const SUBJECTS_PER_CALL = 5000;
const BATCHES_SHOWN = 5;

/** An acknowledgement is not a completion, so none of these is green. */
const RESULTS = {
  new: ["plain", "Acknowledged"],
  already_erased: ["plain", "Requested before"],
  held: ["hold", "Held, not erased"],
  waiting: ["hold", "Waiting, not erased yet"],
  reopened: ["warn", "Reopened since, not erased"],
  repeat: ["plain", "Repeated line"],
  unconfirmed: ["bad", "Unconfirmed"],
};

const COLUMNS = [
  column("Line", (r) => r.line),
  column("Subject", (r) => code(r.subject)),
  column("Result", (r) => [
    badge(...RESULTS[r.result]),
    r.keptDue && badge("warn", `Still due ${r.keptDue.slice(0, 10)}`),
  ]),
  column("Erasure", (r) => r.id && erasureLink(r.id)),
];

/** The last file's progress or results, with the token that sent it. They outlive their page. */
let last = null;

export const lastResults = () => (last?.token === session.token() ? last.area : null);

/**
 * Sends a file's subjects in parts. It goes on if its page is left, and can resume after a failure.
 * `generations` has the previewed generation of each reopened subject that is to be erased.
 */
export function eraseBatch(entries, generations, terms, area) {
  const subjects = entries.filter((entry) => !entry.repeat_of).map((entry) => entry.subject);
  const batch_key = crypto.getRandomValues(new Uint32Array(2)).join("-");
  const parts = [...chunks(subjects, SUBJECTS_PER_CALL)].map((part, i) =>
    call("/v1/erasures/batch", {
      subjects: part,
      batch_key,
      subjects_to_follow: subjects.length - i * SUBJECTS_PER_CALL - part.length,
      expected_generations: Object.fromEntries(
        part.filter((id) => generations.has(id)).map((id) => [id, generations.get(id)]),
      ),
      ...terms,
    }),
  );
  const token = session.token();
  last = { token, area };
  const answers = new Map();
  const warnOfLeaving = (event) => event.preventDefault();

  async function send() {
    const meter = stack();
    const sent = () => `${number(answers.size)} of ${number(subjects.length)}`;
    let failure;
    area.replaceChildren(card("Sending", meter));
    addEventListener("beforeunload", warnOfLeaving);
    try {
      for (; parts.length > 0; parts.shift()) {
        if (session.token() !== token) throw new Error("You signed out.");
        update(meter, progress("Subjects sent", answers.size, subjects.length), muted(sent()));
        const { items } = await parts[0]();
        items.forEach((item) => answers.set(item.subject, item));
      }
    } catch (error) {
      const doubt = error instanceof UnknownOutcome ? ", and more may have been erased" : "";
      failure = `Stopped after ${sent()} subjects${doubt}. ${error.message}`;
    }
    removeEventListener("beforeunload", warnOfLeaving);
    if (!area.isConnected) {
      if (failure) lastingToast("bad", `${failure} Open “New erasure” to send the rest.`);
      else lastingToast("plain", `The whole file was sent. ${tally(answers)}`);
    }
    const outcome = failure
      ? notice("bad", failure, " ", button("Resume", send))
      : followUp(answers);
    area.replaceChildren(
      card("Results", outcome, report(entries.map((entry) => resultOf(entry, answers)))),
    );
    area.querySelector("h2").focus();
  }
  send();
}

function tally(answers) {
  return [...Map.groupBy(answers.values(), (answer) => answer.result)]
    .map(([result, group]) => `${RESULTS[result][1]}: ${number(group.length)}.`)
    .join(" ");
}

function resultOf({ line, subject, repeat_of }, answers) {
  const answer = answers.get(subject);
  return {
    line,
    subject,
    id: answer?.id,
    keptDue: answer?.kept_due_at,
    result: answer ? (repeat_of ? "repeat" : answer.result) : "unconfirmed",
  };
}

function followUp(answers) {
  const ids = [...answers.values()].map((answer) => answer.id).filter(Boolean);
  const link = h("a", { href: `#/erasures?file=${keepFileList(ids)}` }, "Follow them in the list");
  const batches = [...new Set([...answers.values()].map((answer) => answer.batch_id))].filter(
    Boolean,
  );
  const kept = [...answers.values()].filter((answer) => answer.kept_due_at).length;
  return [
    notice(
      "plain",
      "Every line was sent. An acknowledged erasure is partial until each store confirms. ",
      link,
      ".",
    ),
    batches
      .slice(0, BATCHES_SHOWN)
      .map((id) =>
        notice("hold", "The brakes keep requests waiting in ", batchLink(id, `batch ${id}`), "."),
      ),
    kept > 0 &&
      notice(
        "warn",
        `Your due date was not taken for ${count(kept, "subject")} requested before. Change each on its own page.`,
      ),
  ];
}

function report(results) {
  const groups = Map.groupBy(results, (r) => r.result);
  const save = () =>
    downloadCsv(
      "results.csv",
      ["line", "subject", "result", "erasure_id"],
      results.map((r) => [r.line, r.subject, r.result, r.id]),
    );
  return [
    h(
      "div",
      { class: "tiles" },
      [...groups].map(([result, group]) => tile(badge(...RESULTS[result]), group.length)),
    ),
    row(button("Download results", save)),
    localList(results, (part) => table(COLUMNS, part)),
  ];
}

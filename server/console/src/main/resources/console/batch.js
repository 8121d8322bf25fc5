import { ask, call, chunks, get, randomKey, session, UnknownOutcome } from "./api.js";
import { batchLink } from "./batch-page.js";
import { h, update } from "./dom.js";
import { downloadCsv } from "./download.js";
import { keepFileList } from "./file-list.js";
import { count, moment, number } from "./format.js";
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
  waiting: ["hold", "Delayed by the brakes"],
  reopened: ["warn", "Reopened since, not erased"],
  repeat: ["plain", "Repeated line"],
  unconfirmed: ["bad", "Unconfirmed"],
};

const COLUMNS = [
  column("Line", (r) => r.line),
  column("Subject", (r) => code(r.subject)),
  column("Result when sent", (r) => [
    badge(...RESULTS[r.result]),
    r.keptDue && badge("warn", `Still due ${r.keptDue.slice(0, 10)}`),
  ]),
  column("Erasure", (r) => r.id && erasureLink(r.id)),
];

/** The last file's progress or results, with the token that sent it. They outlive their page. */
let last = null;

export const lastResults = () => (last?.token === session.token() ? last.area : null);

/** The lines that the authority would refuse, which must be known before any part is sent. */
export async function refusedLines(entries) {
  const flaws = [];
  for (const part of chunks(entries, SUBJECTS_PER_CALL)) {
    const addresses = part.filter(({ subject }) => subject.includes("@"));
    if (addresses.length === 0) continue;
    await ask("/v1/erasures/check", { subjects: addresses.map(({ subject }) => subject) }).catch(
      (error) => {
        if (!error.problem?.indexes) throw error;
        flaws.push(
          ...error.problem.indexes.map((i) => ({ line: addresses[i].line, text: error.message })),
        );
      },
    );
  }
  return flaws;
}

/** Warns of each batch in which some of these previews or answers wait, and other subjects too. */
export async function sharedBatches(items) {
  const own = Map.groupBy(
    items.filter((item) => item.batch_id),
    (item) => item.batch_id,
  );
  const ids = [...own.keys()];
  const batches = await Promise.all(
    ids.slice(0, BATCHES_SHOWN).map((id) => get(`/v1/batches/${id}`)),
  );
  const warnings = batches
    .map(({ id, waiting }) => ({ id, others: waiting - own.get(id).length }))
    .filter(({ others }) => others > 0)
    .map(
      ({ id, others }) =>
        `An earlier request keeps ${count(own.get(id).length, "subject")} in batch ${id}, which also erases ${count(others, "subject")} not named here. If this corrects that request, cancel ${id}, and then send this.`,
    );
  if (ids.length > BATCHES_SHOWN)
    warnings.push(
      `Earlier requests keep subjects in ${number(ids.length - BATCHES_SHOWN)} more batches, which may erase others too.`,
    );
  return warnings;
}

/**
 * Sends a file's subjects in parts. It goes on if its page is left, and can resume after a failure.
 * `generations` has the previewed generation of each reopened subject that is to be erased.
 */
export function eraseBatch(entries, generations, terms, area) {
  const subjects = entries.filter((entry) => !entry.repeat_of).map((entry) => entry.subject);
  const batch_key = randomKey();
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
    const shared = await sharedBatches([...answers.values()]).catch(() => [
      "A batch may be an earlier request's, and erase others too. Look at its subjects.",
    ]);
    if (!area.isConnected) {
      if (failure) lastingToast("bad", `${failure} Open “New erasure” to send the rest.`);
      else lastingToast("plain", `The whole file was sent. ${tally(answers)}`);
    }
    const outcome = failure
      ? notice("bad", failure, " ", button("Resume", send))
      : followUp(answers);
    area.replaceChildren(
      card(
        "Results",
        outcome,
        shared.map((text) => notice("bad", text)),
        muted(
          "These are the answers of ",
          moment(new Date().toISOString()),
          ". They do not show what has happened since.",
        ),
        report(entries.map((entry) => resultOf(entry, answers))),
      ),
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
        notice("hold", "The brakes put requests in ", batchLink(id, `batch ${id}`), "."),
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

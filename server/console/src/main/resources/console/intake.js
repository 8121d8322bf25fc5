import { ask, change, get, randomKey } from "./api.js";
import { eraseBatch, lastResults, refusedLines, sharedBatches } from "./batch.js";
import { readChosen } from "./chosen-file.js";
import { h } from "./dom.js";
import { exportRows } from "./export.js";
import { count, duration, endOfDay, number } from "./format.js";
import {
  button,
  confirmation,
  form,
  input,
  lastingToast,
  select,
  submit,
  values,
} from "./forms.js";
import { localList } from "./lists.js";
import {
  batchPreview,
  countHeld,
  countRows,
  isReopened,
  singlePreview,
  warningsInWords,
  withoutEndedHolds,
} from "./preview.js";
import { card, column, heading, muted, notice, row, stack, table } from "./widgets.js";

const REMARK_COLUMNS = [
  column("Line", (remark) => remark.line),
  column("Finding", (remark) => remark.text),
];

/** @param {Visit} visit */
export function intakePage({ signal }) {
  const terms = form(
    "row",
    () => {},
    input("Ticket (optional)", "ticket", { maxlength: 128 }),
    input("Due (UTC; in 30 days if empty)", "due", { type: "date" }),
  );
  const holder = stack(lastResults());
  let attempt = new AbortController();

  /** Drops the preview, so that what is confirmed is always what the form says. */
  function startOver() {
    attempt.abort();
    attempt = new AbortController();
    const area = stack();
    holder.replaceChildren(area);
    return { area, signal: AbortSignal.any([signal, attempt.signal]), terms };
  }

  const one = form(
    "row",
    ({ subject }) => reviewOne(subject, startOver()),
    input("Subject id", "subject", { required: true }),
    submit("Preview"),
  );
  const many = form(
    "row roomy",
    async (fields) => {
      const review = startOver();
      await reviewFile(fields, await readChosen(many.elements.file), review);
    },
    input("One id a line, or CSV", "file", { type: "file", required: true }),
    input("Column", "column", { placeholder: "subject" }),
    input("Only rows with", "where", { placeholder: "Status=approved; Type=erasure" }),
    select("Subjects reopened since an erasure", "reopened", [
      ["", "Leave them alone"],
      ["erase", "Erase them again"],
    ]),
    select("Lines inside quotes that could be rows", "multiline_cells", [
      ["", "Refuse the file"],
      ["true", "Allow cells of several lines"],
    ]),
    submit("Check file"),
  );
  const person = form(
    "row",
    ({ address }) => reviewPerson(address.trim(), startOver()),
    input("E-mail address", "address", { required: true }),
    submit("Look up"),
  );
  one.oninput = person.oninput = many.onchange = () => void startOver();
  return stack(
    heading("New erasure"),
    muted("Nothing is erased until you have seen the preview and confirmed it."),
    card(null, terms),
    h("div", { class: "columns" }, card("One subject", one), card("By e-mail address", person)),
    card("From a file", many),
    holder,
  );
}

function present(area, ...content) {
  area.replaceChildren(...content.filter(Boolean));
  area.querySelector("h2").focus();
}

const inWords = (ticket, due) => `Ticket: ${ticket || "none"}. Due: ${due || "in 30 days"}.`;
const firstTerms = ({ ticket, due_at }) =>
  `It was requested before, and keeps its first terms. ${inWords(ticket, due_at?.slice(0, 10) ?? "unknown")}`;

/**
 * Resolves to the ticket and due date if the operator confirms, and otherwise to null. `explain`
 * takes the previews as they stand now, and those terms in words.
 */
async function confirmed({ terms, what, previews, explain, typed = "", spareTicket = "" }) {
  if (!terms.reportValidity()) return null;
  const { ticket: typedTicket, due } = values(terms);
  const ticket = typedTicket || spareTicket;
  const shown = await withoutEndedHolds(previews);
  const passed =
    Date.parse(endOfDay(due)) < Date.now()
      ? " The due date has passed, so this will count as late."
      : "";
  const shared = (await sharedBatches(shown)).map((text) => ` ${text}`).join("");
  const { grace_s, approve_above } = await get("/v1/policy");
  const waits = [
    grace_s > 0 && ` It waits ${duration(grace_s)} first.`,
    approve_above !== null &&
      ` It ${approve_above === 0 ? "needs" : "may need"} another operator's approval.`,
  ]
    .filter(Boolean)
    .join("");
  const yes = await confirmation({
    title: `Erase ${what} from every store?`,
    text: `${explain(shown, inWords(ticket, due))}${passed}${waits}${shared} This cannot be undone.`,
    typed,
    verb: "Erase",
  });
  if (!yes) return null;
  if (countHeld(await withoutEndedHolds(shown)) < countHeld(shown))
    throw new Error("A legal hold has just ended, so nothing was sent. Press Erase again.");
  return { ticket: ticket || undefined, due_at: endOfDay(due) };
}

/** The request or erasure that asking again would lead to, if any. */
async function earlierRequest({ subject, generation }) {
  const { items } = await get("/v1/erasures", { subject });
  const me = await get("/v1/me");
  return items.find(
    (item) =>
      (["held", "waiting"].includes(item.state) && item.requested_by === me.name) ||
      item.generation === generation,
  );
}

async function reviewOne(subject, { area, terms }) {
  const [preview] = (await ask("/v1/previews", { subjects: [subject] })).items;
  const occasion = randomKey();
  async function erase() {
    const earlier = await earlierRequest(preview);
    const explain = (previews, asked) =>
      `${warningsInWords(previews, 1)} ${earlier ? firstTerms(earlier) : asked}`;
    const given = await confirmed({ terms, what: subject, previews: [preview], explain });
    if (!given) return;
    const saved = await change(
      "/v1/erasures",
      {
        subject,
        expected_generation: preview.generation,
        ...given,
      },
      occasion,
    ).catch((error) => {
      if (error.problem?.request) return error.problem.request;
      throw error;
    });
    if (saved.state === "cancelled")
      throw new Error(
        `The request for ${subject} was made, and has been cancelled since. Press Erase again if it is still needed.`,
      );
    const taken =
      saved.ticket === (given.ticket ?? null) && (!given.due_at || saved.due_at === given.due_at);
    if (!taken && !earlier) lastingToast("warn", `${subject}: ${firstTerms(saved)}`);
    location.hash = `#/erasures/${saved.id}`;
  }
  present(
    area,
    card(
      `Preview of ${subject}`,
      singlePreview(preview),
      row(
        button("Erase this subject…", erase, { class: "danger" }),
        !preview.erased && [
          button("Export for the customer", () => exportRows(subject, "html")),
          button("Export as JSON Lines", () => exportRows(subject, "jsonl")),
        ],
      ),
    ),
  );
}

/** The address goes only to the directory, in a body. */
async function reviewPerson(address, { area, signal, terms }) {
  const holdsAddress = (text) => text.toLowerCase().includes(address.toLowerCase());
  const { subjects } = await ask("/v1/resolve", { kind: "email", value: address });
  if (subjects.length === 0)
    return present(
      area,
      card("Nobody was found", notice("warn", "The directory knows no subject with this address.")),
    );
  const entries = subjects.map((subject, i) => ({ line: i + 1, subject }));
  const previews = await countRows(entries, area, signal);
  if (signal.aborted) return;
  const what = count(subjects.length, "subject");
  const generations = new Map(previews.filter(isReopened).map((p) => [p.subject, p.generation]));
  const spareTicket = `request-${crypto.randomUUID()}`;
  async function erase() {
    if (holdsAddress(values(terms).ticket))
      throw new Error("The ticket is kept for good, so it must not hold the address.");
    const explain = (current, asked) => `${warningsInWords(current, subjects.length)} ${asked}`;
    const given = await confirmed({ terms, what, previews, explain, spareTicket });
    if (given) eraseBatch(entries, generations, given, area);
  }
  present(
    area,
    card(
      "The subjects with this address",
      subjects.some(holdsAddress) &&
        notice("warn", "An id holds the address itself, and an erased id is kept for good."),
      batchPreview(
        entries,
        previews,
        false,
        row(button(`Erase ${what}…`, erase, { class: "danger" })),
      ),
    ),
  );
}

async function reviewFile(fields, chosen, review, confirm = "") {
  const { area, signal, terms } = review;
  const { file, column, reopened, multiline_cells, where } = fields;
  const { entries, notes, ...read } = await ask("/v1/csv/read", chosen.content, {
    column,
    multiline_cells,
    where: where.split(";").filter((condition) => condition.trim()),
    confirm,
  });
  const remarks = (list) => localList(list, (part) => table(REMARK_COLUMNS, part));
  if (read.confirmation)
    return present(
      area,
      card(
        `Questions about ${file.name}`,
        muted(
          "If only some rows ask for an erasure, choose them under “Only rows with”, as in Status=approved; Type=erasure.",
        ),
        remarks(read.flaws),
        row(button("Yes to all", () => reviewFile(fields, chosen, review, read.confirmation))),
      ),
    );
  const firsts = entries.filter((entry) => !entry.repeat_of);
  const flaws = read.flaw_count ? read.flaws : await refusedLines(firsts);
  const flaw_count = read.flaw_count || flaws.length;
  if (entries.length === 0 || flaw_count > 0) {
    const why = flaw_count
      ? `${count(flaw_count, "line")} must be fixed first.`
      : "It names no subject.";
    return present(
      area,
      card(
        `${file.name} cannot be used`,
        notice("bad", `${why} Nothing was erased.`),
        remarks(flaw_count > 0 ? flaws : notes),
      ),
    );
  }
  const previews = await countRows(firsts, area, signal);
  if (signal.aborted) return;
  const spares = !reopened;
  const affected = previews.filter((preview) => !(spares && isReopened(preview)));
  const spared = previews.length - affected.length;
  const most = firsts.length - spared;
  const what = `${previews.length < firsts.length ? "up to " : ""}${count(most, "subject")}`;
  const explain = (current, asked) =>
    [
      warningsInWords(current, most),
      spared > 0 && `Reopened, and left alone: ${number(spared)}.`,
      asked,
      "A subject that was requested before keeps its first ticket and due date.",
    ]
      .filter(Boolean)
      .join(" ");
  const generations = new Map(affected.filter(isReopened).map((p) => [p.subject, p.generation]));
  async function stillChosen() {
    if (await chosen.isUnchanged()) return true;
    present(
      area,
      card(
        `${file.name} has changed since its preview`,
        notice("bad", "Nothing was erased. Choose the file again, and check it."),
      ),
    );
    return false;
  }
  async function erase() {
    if (!(await stillChosen())) return;
    const given = await confirmed({
      terms,
      what,
      previews: affected,
      explain,
      typed: String(most),
    });
    if (given && (await stillChosen()))
      eraseBatch(entries, generations, { ...given, literal_ids: true }, area);
  }
  const repeats = entries.length - firsts.length;
  present(
    area,
    card(
      `Preview of ${file.name}`,
      repeats > 0 && muted(`Repeated lines, which count once: ${number(repeats)}.`),
      notes.length > 0 && remarks(notes),
      batchPreview(
        firsts,
        previews,
        spares,
        most > 0
          ? row(button(`Erase ${what}…`, erase, { class: "danger" }))
          : notice("plain", "Every subject has been reopened, so there is nobody to erase."),
      ),
    ),
  );
}

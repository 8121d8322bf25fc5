import { post, queryString } from "./api.js";
import { eraseBatch } from "./batch.js";
import { h } from "./dom.js";
import { count, endOfDay, number } from "./format.js";
import { button, confirmation, form, input, select, submit, values } from "./forms.js";
import { localList } from "./lists.js";
import { batchPreview, countRows, singlePreview, warningsInWords } from "./preview.js";
import { card, column, heading, muted, notice, row, stack, table } from "./widgets.js";

const FILE_MIB = 16;
const REMARK_COLUMNS = [
  column("Line", (remark) => remark.line),
  column("Finding", (remark) => remark.text),
];

export function intakePage({ signal }) {
  const terms = form(
    "row",
    () => {},
    input("Ticket (optional)", "ticket", { maxlength: 128 }),
    input("Due (UTC; in 30 days if empty)", "due", { type: "date" }),
  );
  const holder = stack();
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
    "row",
    (fields) => reviewFile(fields, startOver()),
    input("One id a line, or CSV", "file", { type: "file", required: true }),
    input("Column", "column", { placeholder: "subject" }),
    select("Subjects reopened since an erasure", "reopened", [
      ["", "Leave them alone"],
      ["erase", "Erase them again"],
    ]),
    submit("Check file"),
  );
  one.oninput = many.onchange = () => void startOver();
  return stack(
    heading("New erasure"),
    muted("Nothing is erased until you have seen the preview and confirmed it."),
    card(null, terms),
    h("div", { class: "columns" }, card("One subject", one), card("From a file", many)),
    holder,
  );
}

function present(area, ...content) {
  area.replaceChildren(...content.filter(Boolean));
  area.querySelector("h2").focus();
}

/** Resolves to the ticket and due date if the operator confirms, and otherwise to null. */
async function confirmed(terms, what, warnings, typed) {
  if (!terms.reportValidity()) return null;
  const { ticket, due } = values(terms);
  const text = `${warnings} Ticket: ${ticket || "none"}. Due: ${due || "in 30 days"}. This cannot be undone.`;
  const yes = await confirmation({
    title: `Erase ${what} from every store?`,
    text,
    typed,
    verb: "Erase",
  });
  return yes && { ticket: ticket || undefined, due_at: endOfDay(due) };
}

async function reviewOne(subject, { area, terms }) {
  const [preview] = (await post("/v1/previews", { subjects: [subject] })).items;
  async function erase() {
    const given = await confirmed(terms, subject, warningsInWords([preview], 1));
    if (!given) return;
    const { id } = await post("/v1/erasures", {
      subject,
      expected_generation: preview.generation,
      ...given,
    }).catch((error) => {
      if (error.problem?.reason === "held") return error.problem;
      throw error;
    });
    location.hash = `#/erasures/${id}`;
  }
  present(
    area,
    card(
      `Preview of ${subject}`,
      singlePreview(preview),
      row(button("Erase this subject…", erase, { class: "danger" })),
    ),
  );
}

async function reviewFile({ file, column, reopened }, { area, signal, terms }) {
  if (file.size > FILE_MIB << 20)
    throw new Error(
      `The console takes files of up to ${FILE_MIB} MiB. Split it, or use cenotaph erase --file.`,
    );
  const { entries, notes, flaws, flaw_count } = await post(
    `/v1/csv/read${queryString({ column })}`,
    file,
  );
  const remarks = (list) => localList(list, (part) => table(REMARK_COLUMNS, part));
  if (entries.length === 0) {
    const why = flaw_count
      ? `${count(flaw_count, "line")} must be fixed first.`
      : "It names no subject.";
    return present(
      area,
      card(
        `${file.name} cannot be used`,
        notice("bad", `${why} Nothing was erased.`),
        flaw_count > 0 && remarks(flaws),
      ),
    );
  }
  const firsts = entries.filter((entry) => !entry.repeat_of);
  const previews = await countRows(firsts, area, signal);
  if (signal.aborted) return;
  async function erase() {
    const given = await confirmed(
      terms,
      count(firsts.length, "subject"),
      warningsInWords(previews, firsts.length),
      String(firsts.length),
    );
    if (given) eraseBatch(entries, { ...given, skip_reopened: !reopened }, area);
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
        row(button(`Erase ${count(firsts.length, "subject")}…`, erase, { class: "danger" })),
      ),
    ),
  );
}

import { chunks, request } from "./api.js";
import { h } from "./dom.js";

const ROWS_PER_CALL = 2000;
const KEEP_MS = 60_000;

export function save(name, blob) {
  const href = URL.createObjectURL(blob);
  h("a", { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), KEEP_MS);
}

/** A plain link would not carry the token. */
export async function download(name, path) {
  save(name, await request("GET", path));
}

/** The byte-order mark makes a spreadsheet read the file as UTF-8. */
export const forSpreadsheets = (parts) => new Blob(["\uFEFF", ...parts], { type: "text/csv" });

/** The server writes the CSV, so that one piece of code keeps cells from running as formulas. */
export async function downloadCsv(name, columns, rows) {
  const parts = [];
  for (const part of rows.length ? chunks(rows, ROWS_PER_CALL) : [[]]) {
    const cells = part.map((row) => row.map((cell) => String(cell ?? "")));
    const text = await (await request("POST", "/v1/csv/write", { columns, rows: cells })).text();
    parts.push(parts.length === 0 ? text : text.slice(text.indexOf("\n") + 1));
  }
  save(name, forSpreadsheets(parts));
}

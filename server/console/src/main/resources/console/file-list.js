import { chunks, get, listing } from "./api.js";

/** As many ids as are sure to fit in an address. */
const IDS_PER_CALL = 200;
const KEY = "cenotaph.file";

/**
 * Keeps the ids that the last file led to for as long as the tab, and returns a name for them. A
 * ticket would not find them all, since a subject that was requested before keeps its first.
 */
export function keepFileList(ids) {
  const name = String(Date.now());
  sessionStorage.setItem(KEY, `${name} ${ids.join(" ")}`);
  return name;
}

/**
 * Like `listing`, in the file's order.
 *
 * @returns {Source<any>}
 */
export function fileListing(name) {
  const [kept, ...ids] = sessionStorage.getItem(KEY)?.trim().split(" ") ?? [];
  return async (cursor, limit, signal) => {
    if (kept !== name) throw new Error("A file's list lasts only in its tab, until the next file.");
    const from = cursor ?? 0;
    const part = ids.slice(from, from + Math.min(limit, IDS_PER_CALL));
    const listed = await summaries(
      part.filter((id) => !id.startsWith("h")),
      signal,
    );
    const to = from + part.length;
    return {
      items: await Promise.all(part.map((id) => listed.get(id) ?? lookUp(id))),
      next: to < ids.length ? to : null,
    };
  };
}

/**
 * How these erasures stand, by id.
 *
 * @returns {Promise<Map<string, ErasureSummary>>}
 */
export async function summaries(ids, signal) {
  const listed = new Map();
  for (const part of chunks(ids, IDS_PER_CALL)) {
    const { items } = await listing("/v1/erasures", { ids: part.join() })(
      null,
      part.length,
      signal,
    );
    items.forEach((item) => listed.set(item.id, item));
  }
  return listed;
}

/** The id of a held request leads to its erasure once that has started. */
async function lookUp(id) {
  const found = await get(`/v1/erasures/${id}`);
  return {
    ...found,
    batch_id: found.batch?.id,
    hold_reasons: found.holds.map((hold) => hold.reason),
  };
}

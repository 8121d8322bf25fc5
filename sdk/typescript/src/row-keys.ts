import { createHash } from "node:crypto";
import type { PostgresClient } from "./database.js";
import { overheard } from "./forgotten.js";
import { PAGE_ROWS } from "./pages.js";

export type FirstPage<Tx> = (tx: Tx, subject: string) => Promise<readonly { key: string }[]>;

const digest = (text: string) => createHash("sha256").update(text).digest("hex");

/**
 * Which rows a reopened subject had when its last write committed. It keeps a digest of each key in
 * the subject's export, if that has one page.
 *
 * They hold only on their basis, which is the tally that they were noted with, and the export's
 * statements. So a deployment that names its rows anew is not taken for a restore.
 */
export class RowKeys<Tx> {
  /** Each transaction must be a PostgresClient. */
  constructor(private readonly firstPage: FirstPage<Tx>) {}

  async anyUnknown(tx: Tx, subject: string, tally: string): Promise<boolean> {
    const query = "SELECT basis, digests FROM cenotaph_keys WHERE subject = $1";
    const [noted] = (await (tx as PostgresClient).query(query, [digest(subject)])).rows;
    if (!noted) return false;
    const { basis, present } = await this.#present(tx, subject, tally);
    const known = new Set(String(noted.digests).split(" "));
    return basis === noted.basis && present.some((key) => !known.has(key));
  }

  /** The caller holds the subject's guard. */
  async note(tx: Tx, subject: string, tally: string, rows: number): Promise<void> {
    await this.forget(tx, subject);
    if (rows >= PAGE_ROWS) return;
    const { basis, present } = await this.#present(tx, subject, tally);
    if (present.length >= PAGE_ROWS) return;
    const insert = "INSERT INTO cenotaph_keys VALUES ($1, $2, $3)";
    await (tx as PostgresClient).query(insert, [digest(subject), basis, present.join(" ")]);
  }

  async forget(tx: Tx, subject: string): Promise<void> {
    const statement = "DELETE FROM cenotaph_keys WHERE subject = $1";
    await (tx as PostgresClient).query(statement, [digest(subject)]);
  }

  async #present(tx: Tx, subject: string, tally: string) {
    const statements = new Set<string>();
    const rows = await this.firstPage(overheard(tx as Tx & PostgresClient, statements), subject);
    return {
      basis: digest([tally, ...[...statements].sort()].join(" ")),
      present: rows.map(({ key }) => digest(key).slice(0, 12)),
    };
  }
}

import { createHash } from "node:crypto";
import type { Database } from "./database.js";
import type { Claim } from "./gate.js";

// A tally is kept as a guard is, so that any Database can hold it. An absent one reads as 1.
const NO_TALLY = 1;
const NO_ROWS = 2;

/** No subject's id has a space, and the hash keeps the key as short as one. */
const keyOf = ({ subject, generation }: Claim) =>
  `rows ${generation} ${createHash("sha256").update(subject).digest("hex")}`;

/**
 * How many rows each reopened subject had when its last write committed. Every write of a fenced
 * service passes the library. More rows than that came by another way, such as a restore of one
 * table, and may be erased ones.
 */
export class Tally<Tx> {
  constructor(
    private readonly database: Database<Tx>,
    private readonly count: (tx: Tx, subject: string) => Promise<number>,
  ) {}

  async isExceeded(tx: Tx, claim: Claim): Promise<boolean> {
    if (claim.generation === 1) return false;
    const tally = await this.database.guard(tx, keyOf(claim));
    return tally !== NO_TALLY && (await this.#present(tx, claim)) > tally;
  }

  /** The caller holds the subject's guard. */
  async take(tx: Tx, claim: Claim): Promise<void> {
    await this.#set(tx, claim, await this.#present(tx, claim));
  }

  drop(tx: Tx, claim: Claim): Promise<void> {
    return this.#set(tx, claim, NO_TALLY);
  }

  async #present(tx: Tx, { subject }: Claim): Promise<number> {
    return NO_ROWS + Number(await this.count(tx, subject));
  }

  async #set(tx: Tx, claim: Claim, tally: number): Promise<void> {
    await this.database.lockGuard(tx, keyOf(claim));
    await this.database.setGuard(tx, keyOf(claim), tally);
  }
}

import { GUARDED, type PostgresClient, type PostgreSQL, type Standing } from "./database.js";
import type { Gate } from "./gate.js";
import type { Unanswered } from "./unanswered.js";

const LOCAL_EVERY_MS = 1000;
/** Longer than a pool keeps an idle connection, so that a finished script still exits. */
const OTHERWISE_EVERY_MS = 15_000;

export const continues = (now: Standing, earlier: Standing) =>
  now.epoch === earlier.epoch && now.server === earlier.server;

/**
 * Whether this process may go by its database's guards alone. It watches the database, has a hub
 * vouch for it, and hands in the refusals. The trust is in one server and one epoch, and each read
 * and write checks both again.
 */
export class LocalFence<Tx extends PostgresClient> {
  #trust: Standing | null = null;
  /** What the database was before a hub was first asked, and how far its guards must come. */
  #asked: { seen: Standing; needs: number } | null = null;
  #everyMs = LOCAL_EVERY_MS;
  #lookedAt = -Infinity;
  #looking = false;
  #timer: NodeJS.Timeout | undefined;

  constructor(
    readonly database: PostgreSQL<Tx>,
    private readonly gate: Gate,
    private readonly unanswered: Unanswered,
  ) {}

  trust(): Standing | null {
    if (!this.#trust && performance.now() - this.#lookedAt > LOCAL_EVERY_MS) this.lookSoon();
    return this.#trust;
  }

  lookSoon(): void {
    if (this.#looking) return;
    this.#looking = true;
    this.#lookedAt = performance.now();
    clearTimeout(this.#timer);
    const self = new WeakRef(this);
    void this.#look()
      .catch(() => {})
      .then(() => {
        this.#looking = false;
        this.#timer = later(self, this.#everyMs);
      });
  }

  async #look(): Promise<void> {
    const { database } = this;
    const now = await database.transaction("read", (tx) => database.standing(tx, GUARDED));
    const local = now.epoch % 2 === 0 && now.server !== null;
    this.#everyMs = local ? LOCAL_EVERY_MS : OTHERWISE_EVERY_MS;
    if (this.#trust && continues(now, this.#trust) && now.guard >= this.#trust.guard) {
      this.#trust = now;
    } else {
      this.#trust = null;
      if (!local) return;
      const earlier = this.#asked && continues(now, this.#asked.seen) ? this.#asked.needs : null;
      const { vouched, needs } = await this.gate.vouch(now.epoch, now.guard, earlier);
      this.#asked = vouched || needs === null ? null : { seen: now, needs };
      this.#trust = vouched ? now : null;
    }
    this.gate.handIn();
    this.unanswered.handIn();
  }
}

/** It keeps neither the process nor the service alive. */
function later(fence: WeakRef<{ lookSoon(): void }>, ms: number): NodeJS.Timeout {
  return setTimeout(() => fence.deref()?.lookSoon(), ms).unref();
}

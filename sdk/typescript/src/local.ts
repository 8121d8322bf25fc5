import {
  EPOCH,
  GUARDED,
  type Look,
  type PostgresClient,
  type PostgreSQL,
  type Standing,
} from "./database.js";
import type { Gate } from "./gate.js";
import type { Unanswered } from "./unanswered.js";

const LOCAL_EVERY_MS = 1000;
/** Longer than a pool keeps an idle connection, so that a finished script still exits. */
const OTHERWISE_EVERY_MS = 15_000;
/** Guards follow their erasures within moments, unless no hub sets them on this server. */
const MOST_BEHIND_MS = 10_000;

/** Whether it is the same server in the same epoch, and has lost no guard. */
export const continues = (now: Standing, earlier: Standing) =>
  now.epoch === earlier.epoch && now.process === earlier.process && now.guarded >= earlier.guarded;

/** The local fence's part of a hub's call, which fails on another `server`. */
export interface Local {
  epoch: number;
  guarded: number;
  server?: string | undefined;
  /** It also fails unless `guarded` stands here. */
  from?: number | undefined;
}

/** The server or its guards are not those that the hub has seen. */
export class Moved extends Error {}

/**
 * Whether this process may go by its database's guards alone. It watches the database, has a hub
 * vouch for it, and hands in the refusals. The trust is in one server's process, one epoch, and
 * guards that never go back, and each read and write checks all three again. A hub's no ends the
 * trust, and its silence does not.
 */
export class LocalFence<Tx extends PostgresClient> {
  #trust: Standing | null = null;
  /** What the database was when a hub first said how far its guards must come. */
  #asked: { seen: Standing; needs: number; since: number } | null = null;
  #asking = false;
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

  async saveEpoch(tx: Tx, { epoch, server }: Local): Promise<void> {
    const { database } = this;
    if (server !== undefined && server !== (await database.server(tx))) throw new Moved();
    if ((await database.guard(tx, EPOCH)) < epoch) {
      await database.lockGuard(tx, EPOCH);
      await database.setGuard(tx, EPOCH, epoch);
    }
  }

  /** It comes last, so that its lock is not held while a subject's is awaited. */
  async saveGuarded(tx: Tx, { guarded, from }: Local): Promise<void> {
    const { database } = this;
    let saved = await database.guard(tx, GUARDED);
    if (saved !== guarded) {
      saved = await database.lockGuard(tx, GUARDED);
      await database.setGuard(tx, GUARDED, guarded);
    }
    if (from !== undefined && from !== saved) throw new Moved();
  }

  /** It waits for nothing but the database. */
  async #look(): Promise<void> {
    const { database } = this;
    const look = await database.transaction("read", (tx) => database.look(tx));
    const { now } = look;
    this.#trust = this.#trust && continues(now, this.#trust) ? now : null;
    const local = now.epoch % 2 === 0 && now.process !== null;
    this.#everyMs = local ? LOCAL_EVERY_MS : OTHERWISE_EVERY_MS;
    if (local && !this.#asking) {
      this.#asking = true;
      void this.#ask(look)
        .catch(() => {})
        .then(() => (this.#asking = false));
    }
  }

  async #ask({ now, server }: Look): Promise<void> {
    const earlier = this.#asked && continues(now, this.#asked.seen) ? this.#asked : null;
    const word = await this.gate.vouch(now.epoch, now.guarded, earlier?.needs ?? null);
    const { vouched, needs } = word;
    const since = earlier?.since ?? performance.now();
    this.#asked = vouched || needs === null ? null : { seen: now, needs, since };
    const catchingUp = this.#asked !== null && performance.now() - since < MOST_BEHIND_MS;
    if ((word.server ?? server) !== server || !(vouched || catchingUp)) this.#trust = null;
    else if (vouched) this.#trust ??= now;
    this.gate.handIn();
    this.unanswered.handIn();
  }
}

/** It keeps neither the process nor the service alive. */
function later(fence: WeakRef<{ lookSoon(): void }>, ms: number): NodeJS.Timeout {
  return setTimeout(() => fence.deref()?.lookSoon(), ms).unref();
}

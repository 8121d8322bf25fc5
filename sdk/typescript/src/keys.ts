import { randomUUID } from "node:crypto";
import { Unavailable } from "./errors.js";
import type { Response } from "./http.js";

/** A shard remembers every key for this long. */
const REMEMBERED_MS = 120_000;

/** An idempotency key that says when it was made, so that a shard can refuse a very late repeat. */
export interface Key {
  text: string;
  madeAt: number;
}

/** Dates keys by this machine's clock, until a node has shown that its own differs. */
export class Keys {
  #behindMs = 0;

  make(): Key {
    return { text: `at=${Date.now() + this.#behindMs};${randomUUID()}`, madeAt: performance.now() };
  }

  /** Another key, if only a wrong clock has made the shard refuse this one as too old. */
  insteadOf(key: Key, response: Response): Key | undefined {
    const nodeMs = response.status === 400 ? response.problem().details.now_ms : undefined;
    if (typeof nodeMs !== "number") return undefined;
    this.#behindMs = nodeMs - Date.now();
    if (performance.now() - key.madeAt >= REMEMBERED_MS) {
      throw new Unavailable("The shard no longer knows whether it has stored the write");
    }
    return this.make();
  }
}

/** The base of the errors below. An id that is not valid is a RangeError, and nothing is sent. */
export class CenotaphError extends Error {
  override name = this.constructor.name;
}

/** No node gave an answer in time. A change may or may not have taken effect. */
export class Unavailable extends CenotaphError {
  /** Only if this is true has the change surely not taken effect. */
  unsent = false;
}

/** The gate refused a write, and audited it. Never send it again with a newer generation. */
export class Refused extends CenotaphError {
  constructor(
    readonly reason: string,
    readonly expectedGeneration: number,
  ) {
    super(`The write was refused: ${reason}`);
  }
}

/** A node answered with an error that asking again would not mend. */
export class Problem extends CenotaphError {
  constructor(
    readonly status: number,
    readonly details: Record<string, unknown>,
  ) {
    super(`${status}: ${details.detail ?? "no detail was given"}`);
  }
}

/** The request is saved, and waits for a legal hold, a grace period or an approval. */
export class Held extends Problem {}

// Services that cannot ask the gate, and so join as counted or attested.

/** The work has begun, and the hub is to ask again after so many seconds. */
export interface Waiting {
  retryAfterS: number;
}

/** The subject and the generation are the same in every repeat of a request. */
export interface EraseRequest {
  subject: string;
  generation: number;
  identifiers: Record<string, string | string[]>;
}

interface Exporting {
  export?(
    subject: string,
    after: string,
    limit: number,
  ): Promise<{ key: string; value: Uint8Array }[]>;
}

/** `delete`, `count` and `export` are those of Tables, without the transaction. */
export interface CountedService extends Exporting {
  level: "counted";
  delete(subject: string, limit: number): Promise<number | Waiting>;
  count(subject: string): Promise<number>;

  /** Adds a row to every table, for `cenotaph check-service`. Never give it beside real data. */
  testWrite?(subject: string): Promise<unknown>;
}

export interface AttestedService extends Exporting {
  level: "attested";

  /** The kinds of identifier that `erase` must be given, such as "email". */
  needs?: readonly string[];

  /** Gives a reference once the subject is erased. It goes on the certificate. */
  erase(request: EraseRequest): Promise<string | Waiting>;
}

export type Unfenced = CountedService | AttestedService;

export function stateOf(service: Unfenced): object {
  const needs = service.level === "attested" ? service.needs : undefined;
  return { protocol: 1, level: service.level, needs };
}

export async function eraseOne(
  service: Unfenced,
  request: EraseRequest,
  limit: number,
): Promise<object> {
  const result = await (service.level === "counted"
    ? service.delete(request.subject, limit)
    : service.erase(request));
  if (typeof result === "string") return { status: "done", reference: result };
  if (typeof result === "number")
    return { status: result < limit ? "done" : "more", removed: result };
  return { status: "waiting", retry_after_s: result.retryAfterS };
}

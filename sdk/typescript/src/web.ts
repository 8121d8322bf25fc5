import { createHash, timingSafeEqual } from "node:crypto";
import type { IncomingMessage, ServerResponse } from "node:http";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { CenotaphError, Refused } from "./errors.js";
import { bearerToken } from "./http.js";
import { checked } from "./ids.js";
import { PAGE_ROWS, pageOf } from "./pages.js";
import type { EraseCall, Service } from "./service.js";
import { UnlistedTables } from "./tables.js";
import { eraseOne, type EraseRequest, stateOf, type Unfenced } from "./unfenced.js";

const PREFIX = "/cenotaph/v1/";
const MAX_BODY_BYTES = 16 << 20;

/** What `cenotaph check-service` needs. Never give it to a deployment that has real data. */
export interface TestRoutes<Tx> {
  /** Adds a row for the subject to every table. */
  fill(tx: Tx, subject: string): Promise<unknown>;

  /** Counts the subject's rows as the service would show them. */
  count(tx: Tx, subject: string): Promise<number>;

  backup(): Promise<unknown>;
  restore(): Promise<unknown>;
}

type Answer = [status: number, body: object];

const NO_SUCH_CALL: Answer = [404, { detail: "There is no such call" }];

class BadRequest extends Error {}

/**
 * Answers the hubs, which must show `token`. It is a listener for `http.createServer`, and also
 * middleware that passes on every other path. Mount it before anything that reads bodies.
 */
export function handler<Tx>(service: Service<Tx> | Unfenced, token: string, test?: TestRoutes<Tx>) {
  if (!token?.trim()) throw new RangeError("The hubs' token must not be empty");
  const digest = (header: string) => createHash("sha256").update(header).digest();
  const expected = digest(`Bearer ${bearerToken(token)}`);

  async function answer(request: IncomingMessage): Promise<Answer> {
    if (!timingSafeEqual(digest(request.headers.authorization ?? ""), expected)) {
      return [401, { detail: "Send the service's bearer token" }];
    }
    if (!request.url?.startsWith(PREFIX)) return NO_SUCH_CALL;
    const call = request.url.slice(PREFIX.length);
    if (request.method === "GET" && call === "state") {
      return [200, "level" in service ? stateOf(service) : await service.answerState()];
    }
    if (request.method !== "POST") return NO_SUCH_CALL;
    const body = await Fields.of(request);
    if ("level" in service) return answerUnfenced(service, call, body);
    return test && call.startsWith("test/")
      ? answerTest(service, test, call, body)
      : answerHub(service, call, body);
  }

  function failed(error: unknown): Answer {
    if (error instanceof BadRequest) return [400, { detail: error.message }];
    if (error instanceof UnlistedTables) {
      console.error(error.message);
      return [422, { detail: error.message, unlisted: error.tables }];
    }
    console.error("A call from a Cenotaph hub failed:", error);
    return [500, { detail: "The call failed. See the service's log" }];
  }

  return (request: IncomingMessage, response: ServerResponse, next?: () => void): void => {
    if (next && !request.url?.startsWith(PREFIX)) return next();
    void answer(request)
      .catch(failed)
      .then(([status, body]) => {
        response.statusCode = status;
        response.setHeader("Content-Type", "application/json").end(JSON.stringify(body));
      });
  };
}

async function answerHub<Tx>(service: Service<Tx>, call: string, body: Fields): Promise<Answer> {
  if (call === "erase") {
    const results = await service.answerErase({
      expect: body.text("expect"),
      mark: body.text("mark"),
      progress: body.text("progress"),
      limit: body.number("limit"),
      targets: body
        .list("targets")
        .map((target) => new Fields(target))
        .map((target) => ({
          subject: target.subject(),
          generation: target.number("generation"),
          expire: target.isTrue("expire"),
        })),
      local: body.local(),
    });
    return results ? [200, results] : [409, { detail: "The mark is another" }];
  }
  if (call === "count") return [200, await service.answerCount(body.list("subjects").map(id))];
  const found =
    (call === "export" && (await service.answerExport(body.subject(), body.text("cursor")))) ||
    (call === "resolve" && (await service.answerResolve(body.text("kind"), body.text("value")))) ||
    (call === "identifiers" && (await service.answerIdentifiers(body.subject())));
  return found ? [200, found] : NO_SUCH_CALL;
}

async function answerUnfenced(service: Unfenced, call: string, body: Fields): Promise<Answer> {
  if (call === "erase") return eraseUnfenced(service, body);
  if (call === "export" && service.export) {
    return [200, pageOf(await service.export(body.subject(), body.text("cursor"), PAGE_ROWS))];
  }
  if (service.level === "counted" && call === "count") {
    const results = [];
    for (const subject of body.list("subjects").map(id)) {
      results.push({ rows: await service.count(subject) });
    }
    return [200, { results }];
  }
  if (service.level === "counted" && call === "test/write" && service.testWrite) {
    await service.testWrite(body.subject());
    return [200, {}];
  }
  return NO_SUCH_CALL;
}

async function eraseUnfenced(service: Unfenced, body: Fields): Promise<Answer> {
  const limit = body.number("limit");
  const results = [];
  for (const request of body.list("targets").map((target) => new Fields(target).request())) {
    try {
      results.push(await eraseOne(service, request, limit));
    } catch (error) {
      // An error can quote an address that the service was given.
      const quotable = Object.keys(request.identifiers).length === 0;
      console.error("An erasure failed:", quotable ? error : Object(error).constructor.name);
      // With no fence, a deletion that failed here may yet happen, and 504 tells the hub so.
      return [504, { detail: "The call failed. See the service's log" }];
    }
  }
  return [200, { results }];
}

async function answerTest<Tx>(
  service: Service<Tx>,
  test: TestRoutes<Tx>,
  call: string,
  body: Fields,
): Promise<Answer> {
  try {
    if (call === "test/write") {
      await service.write(body.subject(), body.number("generation"), async (tx) => {
        await test.fill(tx, body.subject());
        await sleep(body.number("hold_ms"));
      });
    } else if (call === "test/read") {
      const found = await service.read(body.subject(), (tx) => test.count(tx, body.subject()));
      return [200, { rows: found.value ?? 0 }];
    } else if (call === "test/backup") {
      await test.backup();
    } else if (call === "test/restore") {
      await test.restore();
    } else {
      return NO_SUCH_CALL;
    }
    return [200, {}];
  } catch (error) {
    if (!(error instanceof CenotaphError)) throw error;
    return [error instanceof Refused ? 409 : 503, { detail: error.message }];
  }
}

function id(value: unknown): string {
  try {
    return checked(value);
  } catch (error) {
    throw new BadRequest((error as Error).message);
  }
}

/** One object of a request, whose fields are checked as they are read. */
class Fields {
  readonly #json: Record<string, unknown>;

  constructor(json: unknown) {
    this.#json = Object(json) as Record<string, unknown>;
  }

  static async of(request: IncomingMessage): Promise<Fields> {
    if (!(Number(request.headers["content-length"]) <= MAX_BODY_BYTES)) {
      throw new BadRequest("The body needs a Content-Length of at most 16 MiB");
    }
    try {
      return new Fields(JSON.parse((await text(request)) || "{}"));
    } catch {
      throw new BadRequest("The body is not JSON");
    }
  }

  subject(): string {
    return id(this.#json.subject);
  }

  request(): EraseRequest {
    const identifiers = Object(this.#json.identifiers) as EraseRequest["identifiers"];
    return { subject: this.subject(), generation: this.number("generation"), identifiers };
  }

  local(): EraseCall["local"] {
    if (this.#json.local == null) return undefined;
    const local = new Fields(this.#json.local);
    return {
      epoch: local.number("epoch"),
      guarded: local.number("guarded"),
      server: local.#json.server == null ? undefined : local.text("server"),
      from: local.#json.from == null ? undefined : local.number("from"),
    };
  }

  isTrue(name: string): boolean {
    return this.#json[name] === true;
  }

  text(name: string): string {
    return this.#field(name, (value) => typeof value === "string") as string;
  }

  number(name: string): number {
    return this.#field(
      name,
      (value) => Number.isSafeInteger(value) && Number(value) >= 0,
    ) as number;
  }

  list(name: string): unknown[] {
    return this.#field(name, Array.isArray) as unknown[];
  }

  #field(name: string, fits: (value: unknown) => boolean): unknown {
    if (!fits(this.#json[name])) throw new BadRequest(`"${name}" is missing, or of the wrong type`);
    return this.#json[name];
  }
}

// Runs sdk/fence-cases.json on PostgreSQL. The Python library's test_fence_cases.py describes it.

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { after, test, type TestContext } from "node:test";
import { Gate, Refused, Unavailable } from "cenotaph";
import { openShop, PATIENCE_MS, ports, soon, startPostgres, TOKEN } from "./rig.js";

type Json = any;

const cases: Json[] = JSON.parse(readFileSync("../fence-cases.json", "utf8"));

// The other files run beside this one, and have the earlier ports.
ports(79);
const postgres = await startPostgres();
after(() => postgres.stop());

async function listen(t: TestContext, listener: RequestListener): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  await once(server, "listening");
  t.after(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function playHub(t: TestContext) {
  const says: Json = { status: 200, vouch_status: 200, generation: 1, vouched: true, needs: null };
  const hub = { says, vouches: 0, audited: new Set<string>(), url: "" };
  hub.url = await listen(t, async (request, response) => {
    const { writes = [], reads = [] }: Json = await json(request);
    const { generation } = says;
    if (request.url!.endsWith("/vouch")) {
      hub.vouches++;
      return response.writeHead(says.vouch_status).end(JSON.stringify(says));
    }
    if (request.url!.endsWith("unanswered=true") && says.status === 200) {
      for (const write of writes) hub.audited.add(write.id);
    }
    const verdict = { reason: "erased", expected_generation: generation, undated: false };
    const answer = {
      writes: writes.map((one: Json) => ({ ...verdict, accepted: one.generation === generation })),
      reads: reads.map(() => ({ generation, erased: generation % 2 === 0, undated: false })),
    };
    return response.writeHead(says.status).end(JSON.stringify(answer));
  });
  return hub;
}

async function play(t: TestContext, before: string[], steps: Json[]) {
  const hub = await playHub(t);
  const pool = await postgres.newDatabase(before);
  t.after(() => pool.end());
  const shop = await openShop(new Gate("shop", [hub.url], "any", { timeoutMs: PATIENCE_MS }), pool);
  const { service } = shop;
  const url = await listen(t, shop.listener);

  async function call(path: string, body?: object): Promise<Json> {
    const headers = { Authorization: `Bearer ${TOKEN}`, Connection: "close" };
    const sent = body && { method: "POST", body: JSON.stringify(body) };
    const answer = await fetch(`${url}/cenotaph/v1/${path}`, { headers, ...sent });
    return { http: answer.status, ...((await answer.json()) as object) };
  }
  const named = async (fields: Json) =>
    fields?.server === "own" ? { ...fields, server: (await call("state")).local.server } : fields;

  const verbs: Record<string, (what: Json, step: Json) => Promise<unknown>> = {
    hub: async (says) => void Object.assign(hub.says, await named(says)),
    async erase(subjects: string[], step) {
      const answer = await call("erase", {
        expect: (await call("state")).mark,
        mark: randomUUID(),
        progress: "",
        limit: 100,
        targets: subjects.map((subject) => ({ subject, generation: 2 })),
        local: await named(step.local),
      });
      if (step.guard) assert.equal(answer.results[0].guard, step.guard);
      return answer.http;
    },
    sql: async (statement) => void (await pool.query(statement)),
    write: (subject, { generation = 1 }) =>
      service.write(subject, generation, (tx) => shop.fill(tx, subject)).then(() => "written"),
    async read(subject) {
      const { erased, value } = await service.read(subject, (tx) => shop.count(tx, subject));
      return erased ? "erased" : value;
    },
    stored: (subject) => shop.count(pool, subject),
    async count(subject) {
      const answer = await call("count", { subjects: [subject] });
      return answer.unlisted?.join(", ") ?? answer.results[0].rows;
    },
    fence: (wanted) => soon(async () => service.fence === wanted),
    vouches(more) {
      const wanted = hub.vouches + more;
      return soon(async () => hub.vouches >= wanted);
    },
    audited: (wanted) => soon(async () => hub.audited.size === wanted),
  };

  for (const step of steps) {
    const [verb, what] = Object.entries(step)[0]!;
    const got = await verbs[verb]!(what, step).catch((error: unknown) => {
      if (error instanceof Refused) return "refused";
      if (error instanceof Unavailable) return "unavailable";
      throw error;
    });
    assert.equal(got, step.gives ?? (verb === "erase" ? 200 : undefined), JSON.stringify(step));
  }
}

for (const { name, not_for = [], before = [], steps } of cases) {
  if (!not_for.includes("typescript") && !not_for.includes("postgresql")) {
    const begin = [{ erase: [], local: { epoch: 2, guarded: 5 } }, { fence: "local" }];
    test(name, (t) => play(t, before, [...begin, ...steps]));
  }
}

test("the hubs share the time of a hasty read", async (t) => {
  const hubs = [await listen(t, () => {}), (await playHub(t)).url];
  t.mock.method(Math, "random", () => 0);
  await soon(() => new Gate("shop", hubs, "any").hasReopened("ann"));
});

test("kept rows under a guard that an earlier library raised are asked about", async (t) => {
  const hub = await playHub(t);
  hub.says.generation = 3;
  const pool = await postgres.newDatabase(["CREATE TABLE ledger AS SELECT 'ann' AS customer"]);
  t.after(() => pool.end());
  const count = async (tx: Json, subject: string) =>
    (await tx.query("SELECT FROM ledger WHERE customer = $1", [subject])).rowCount;
  const kept = [{ table: "ledger", why: "Tax law", count }];
  const { service } = await openShop(new Gate("shop", [hub.url], "any"), pool, { kept });
  const shown = async (id: string) => (await service.read(id, (tx) => count(tx, id))).value;
  await pool.query("INSERT INTO cenotaph_guard VALUES ('ann', 3)");

  await service.write("bo", 3, (tx) => tx.query("INSERT INTO ledger VALUES ('bo')"));
  assert.equal(await shown("bo"), 1);
  await assert.rejects(shown("ann"), /kept rows may be from before/);
  await service.acceptRows("ann");
  assert.equal(await shown("ann"), 1);
});

// Runs sdk/client-cases.json against scripted nodes. The Python library's test_cases.py describes it.

import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type Server } from "node:http";
import https from "node:https";
import type { AddressInfo } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { buffer } from "node:stream/consumers";
import { test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Cluster } from "cenotaph";

interface Answer {
  after_s?: number;
  status?: number;
  body?: unknown;
  first?: Answer;
}

interface Script {
  timeout_s?: number;
  tables?: ({ shard: number; modulus: number; node: string }[] | null)[];
  answers: Record<string, Answer>;
}

interface Case extends Script {
  name: string;
  call: [string, never];
  gives: unknown;
  last?: string;
}

async function listen(t: TestContext, server: Server): Promise<string> {
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

function scratch(t: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), "cases"));
  t.after(() => rmSync(folder, { recursive: true }));
  return folder;
}

async function scripted(t: TestContext, { tables = [], answers, timeout_s = 20 }: Script) {
  const urls: Record<string, string> = {};
  const calls: string[] = [];
  const bodies: Buffer[] = [];
  async function answer(call: string, store: unknown): Promise<[number, unknown]> {
    calls.push(call);
    if (call.startsWith("authority GET /v1/shards")) {
      if (calls.length > 1) await sleep(1000 * (answers[call]?.after_s ?? 0), 0, { ref: false });
      const items = (tables.length > 1 ? tables.shift() : tables[0])?.map(({ node, ...shard }) => {
        return {
          ...shard,
          residue: shard.shard,
          primary: node,
          copies: [{ node, http: urls[node] }],
        };
      });
      return [items ? 200 : 503, { items, next: null }];
    }
    if (call.startsWith("stray")) return [store === "jobs" ? 421 : 200, {}];
    const first = calls.indexOf(call) === calls.length - 1 ? answers[call]?.first : undefined;
    const { after_s = 0, status = 200, body = {} } = first ?? answers[call] ?? { status: 503 };
    await sleep(1000 * after_s);
    return [status, body];
  }
  for (const node of ["authority", "a", "b", "stray"]) {
    const server = createServer(async (request, response) => {
      bodies.push(await buffer(request).catch(() => Buffer.alloc(0)));
      const call = `${node} ${request.method} ${request.url}`;
      const [status, body] = await answer(call, request.headers["cenotaph-store"]);
      response.writeHead(status).end(Buffer.isBuffer(body) ? body : JSON.stringify(body));
    });
    urls[node] = `http://${await listen(t, server)}`;
  }
  const file = join(scratch(t), "app.json");
  writeFileSync(
    file,
    JSON.stringify({ format: 1, nodes: [{ store: null, http: urls.authority }] }),
  );
  const cluster = new Cluster(file, { token: "any", timeoutMs: 1000 * timeout_s });
  return { calls, bodies, cluster };
}

for (const one of JSON.parse(readFileSync("../client-cases.json", "utf8")) as Case[]) {
  test(one.name, async (t) => {
    const { cluster, calls } = await scripted(t, one);
    const store = cluster.store("jobs");
    const write = (size: number) => ({
      subject: "ann",
      generation: 1,
      key: "k",
      value: Buffer.alloc(size),
    });
    const byName: Record<string, (argument: never) => Promise<unknown>> = {
      put: (size) => store.put("ann", 1, "k", Buffer.alloc(size)),
      put_many: async (sizes: number[]) =>
        (await store.putMany(sizes.map(write))).map((error) =>
          error && "unsent" in error && error.unsent ? "unsent" : error && error.name,
        ),
      take: async (most) => (await store.take(most)).map((job) => job.id),
      ack: (id) => store.ack({ ...write(0), id }),
      erase_many: (ids) => cluster.authority.eraseMany(ids),
      export: async (subject) => (await cluster.authority.export(subject)).map((row) => row.key),
    };
    const outcome = await byName[one.call[0]]!(one.call[1]).catch((error: Error) => error.name);
    assert.deepEqual(outcome ?? null, one.gives);
    if (one.last) assert.equal(calls.at(-1), one.last);
  });
}

test("a long list is checked first, and sent as one batch", async (t) => {
  const answers = {
    "authority POST /v1/erasures/check": {},
    "authority POST /v1/erasures/batch": { body: { items: [] } },
  };
  const { cluster, bodies } = await scripted(t, { answers });
  const ids = Array.from({ length: 10_000 }, (_, i) => `s${i}`);
  await cluster.authority.eraseMany([...ids, "ann@example.com"]);
  const [check, first, last] = bodies.map((body) => JSON.parse(body.toString()));
  assert.deepEqual(check, { subjects: ["ann@example.com"] });
  assert.deepEqual([first.subjects_to_follow, last.subjects_to_follow], [1, 0]);
  assert.ok(first.batch_key && first.batch_key === last.batch_key);
});

test("a silent member does not take a call past its timeout", async (t) => {
  const answers = {
    "authority GET /v1/shards?store=jobs": { after_s: 60 },
    "a GET /v1/subjects/ann/rows/k": { after_s: 2.5, status: 503 },
  };
  const tables = [[{ shard: 0, modulus: 1, node: "a" }]];
  const { cluster } = await scripted(t, { answers, tables, timeout_s: 3 });
  const began = performance.now();
  await assert.rejects(cluster.store("jobs").get("ann", "k"), { name: "Unavailable" });
  assert.ok(performance.now() - began < 5400);
});

test("an export may be longer than the longest string", async (t) => {
  const value = Buffer.alloc(16 << 20).toString("base64");
  const line = Buffer.from(`${JSON.stringify({ store: "files", key: "k", value })}\n`);
  const answers = {
    "authority GET /v1/subjects/ann": {},
    "authority GET /v1/subjects/ann/export": { body: Buffer.concat(Array(25).fill(line)) },
  };
  const { cluster } = await scripted(t, { answers, timeout_s: 100 });
  assert.equal((await cluster.authority.export("ann")).length, 25);
});

test("a company's intermediate CA is trusted", async (t) => {
  const folder = scratch(t);
  execFileSync("../intermediate-ca", [folder]);
  const read = (name: string) => readFileSync(join(folder, name), "utf8");
  const keys = { cert: read("node.pem"), key: read("node.key") };
  const server = https.createServer(keys, (_, response) => response.end('{"erased": true}'));
  const nodes = [{ store: null, http: `https://${await listen(t, server)}` }];
  const file = join(folder, "app.json");
  writeFileSync(file, JSON.stringify({ format: 1, nodes, ca_pem: read("ca.pem") }));
  assert.equal((await new Cluster(file, { token: "any" }).authority.subject("ann")).erased, true);
});

test("a token may end its line, and an idle cluster lets the process exit", async (t) => {
  const server = createServer((request, response) =>
    response.end(`{"erased": ${request.headers.authorization === "Bearer secret"}}`),
  );
  server.keepAliveTimeout = 0;
  const nodes = [{ store: null, http: `http://${await listen(t, server)}` }];
  const file = join(scratch(t), "app.json");
  writeFileSync(file, JSON.stringify({ format: 1, nodes }));
  assert.throws(() => new Cluster(file, { token: "secret\n#" }), /^RangeError: The token has/);

  const app = `import { Cluster } from "cenotaph";
    const cluster = new Cluster(process.argv[1], { token: "secret\\r\\n" });
    const { erased } = await cluster.authority.subject("ann");
    setImmediate(() => console.log(erased, process.getActiveResourcesInfo().join()));`;
  const run = promisify(execFile)(process.execPath, ["--input-type=module", "-e", app, file]);
  const { stdout } = await run;
  assert.match(stdout, /^true/);
  assert.doesNotMatch(stdout, /TCP|Timeout/);
});

import assert from "node:assert/strict";
import { readFileSync, writeFileSync } from "node:fs";
import { request, type RequestListener } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { after, test } from "node:test";
import { Cluster, Gate, handler, Held, PostgreSQL, Problem, Refused, Unavailable } from "cenotaph";
import type pg from "pg";
import { command, openShop, ports, serving, soon, startCluster, startPostgres } from "./rig.js";

const postgres = await startPostgres();
after(postgres.stop);
const cluster = await startCluster();
after(cluster.stop);

const { authority } = cluster;
const ledger = cluster.app.store("ledger");
const bytes = (text: string) => Buffer.from(text);
const refused = (reason: string) => (error: unknown) =>
  error instanceof Refused && error.reason === reason;

async function all<T>(items: AsyncIterable<T>): Promise<T[]> {
  const list = [];
  for await (const item of items) list.push(item);
  return list;
}

test("rows are written, erased, refused and written again", async () => {
  const subject = "../a%2F?#";
  await ledger.put(subject, 1, "..", bytes("first"));
  await ledger.put(subject, 1, "gone", bytes(""));
  await ledger.delete(subject, 1, "gone");
  const row = { key: "..", value: bytes("first") };
  assert.deepEqual(await all(ledger.rows(subject)), [{ ...row, generation: 1 }]);
  assert.deepEqual(await authority.export(subject), [{ ...row, store: "ledger" }]);
  assert.deepEqual(await authority.export(subject, { without: ["jobs", "ledger"] }), []);

  const erasure = await cluster.erase(subject);
  assert.equal((await cluster.app.authority.subject(subject)).erased, true);
  assert.equal(await ledger.get(subject, ".."), null);
  await assert.rejects(ledger.put(subject, 1, "late", bytes("")), refused("erased"));
  assert.match((await authority.certificate(erasure.id)).toString(), /"ledger"/);

  assert.equal((await authority.reopen(subject)).generation, 3);
  await ledger.put(subject, 3, "new", bytes("second"));
  await assert.rejects(authority.erase(subject), { status: 409 });
  assert.deepEqual(await ledger.get(subject, "new"), bytes("second"));
});

test("batches give each outcome, and keep a subject's order", async () => {
  const results = await authority.eraseMany(["batch-0", "__proto__"], { ticket: "T-1" });
  assert.equal(results.map((result) => result.subject).join(), "batch-0,__proto__");
  const write = (subject: string, key: string, i: number) => {
    return { subject, generation: 1, key, value: bytes(String(i)) };
  };
  const writes = [
    ...Array.from({ length: 50 }, (_, i) => write(`batch-${i % 10}`, "k", i)),
    ...Array.from({ length: 1100 }, (_, i) => write("long", `k${i}`, i)),
  ];

  const outcomes = await ledger.putMany(writes);
  const failed = outcomes.flatMap((outcome, index) => (outcome ? [index] : []));
  assert.deepEqual(failed, [0, 10, 20, 30, 40]);
  assert.deepEqual(await ledger.get("batch-7", "k"), bytes("47"));
  assert.equal((await all(ledger.rows("long"))).length, 1100);
});

test("a value is stored as it was given, or refused", async () => {
  const floats = new Float32Array([0.5, 300]) as unknown as Uint8Array;
  const write = { subject: "typed", generation: 1, key: "k" };
  await assert.rejects(ledger.putMany([{ ...write, value: floats }]), TypeError);
  await assert.rejects(ledger.put("typed", 1, "k", floats), TypeError);
  assert.equal(await ledger.get("typed", "k"), null);

  const value = bytes("given");
  const stored = ledger.putMany([{ ...write, value }]);
  value.fill(0);
  assert.deepEqual(await stored, [null]);
  assert.deepEqual(await ledger.get("typed", "k"), bytes("given"));
});

test("bad ids, held subjects, wrong roles and dead nodes are told apart", async () => {
  await assert.rejects(authority.eraseMany(["fine", "two words"]), RangeError);
  await assert.rejects(cluster.app.authority.erase("fine"), Problem);
  assert.equal((await authority.subject("fine")).erased, false);
  await command("hold", "place", "held", "--reason", "Case 7", "--dir", cluster.dir);
  await assert.rejects(authority.erase("held"), Held);
  const dead = new Gate("shop", [`http://127.0.0.1:${ports()}`], "any", { timeoutMs: 300 });
  await assert.rejects(dead.judge([], ["ann"]), Unavailable);
});

test("a counted service earns its level", async () => {
  const rows = new Map<string, number>();
  const count = async (subject: string) => rows.get(subject) ?? 0;
  const legacy = handler(
    {
      level: "counted",
      count,
      testWrite: async (subject) => rows.set(subject, (await count(subject)) + 1),
      async delete(subject, limit) {
        const removed = Math.min(limit, await count(subject));
        rows.set(subject, (await count(subject)) - removed);
        return removed;
      },
    },
    readFileSync(cluster.tokenFile, "utf8"),
  );
  const port = ports();
  await serving(legacy, port, async () => {
    const url = `http://127.0.0.1:${port}`;
    assert.match(
      await command("check-service", url, "--token-file", cluster.tokenFile),
      /Level earned: counted/,
    );
  });
});

test("a job is enqueued once, though its answer was lost or its batch left it open", async () => {
  const file = JSON.parse(readFileSync(join(cluster.dir, "app.json"), "utf8"));
  const node = file.nodes.find((one: { store: string }) => one.store === "jobs");
  const [real, port] = [node.http, ports()];
  let storedAlone = 0;
  const http = `http://127.0.0.1:${port}`;
  const table = [{ shard: 0, modulus: 1, residue: 0, copies: [{ node: node.name, http }] }];
  // It plays the authority too, and names itself as the store's node.
  const proxy: RequestListener = (asked, answer) => {
    if (asked.method === "GET")
      return void answer.end(JSON.stringify({ items: table, next: null }));
    const options = { method: asked.method, path: asked.url, headers: asked.headers };
    const onward = request(real, options, (reply) => {
      const stored = reply.statusCode === 200;
      if (stored && asked.url === "/v1/writes") {
        reply.resume();
        answer.writeHead(207).end(JSON.stringify({ failures: [{ index: 0, status: 421 }] }));
      } else if (stored && ++storedAlone === 1) answer.destroy();
      else reply.pipe(answer.writeHead(reply.statusCode ?? 500));
    });
    asked.pipe(onward);
  };
  file.nodes = [{ name: "authority-0", store: null, http }];
  writeFileSync(join(cluster.dir, "proxied.json"), JSON.stringify(file));
  const proxied = new Cluster(join(cluster.dir, "proxied.json")).store("jobs");
  await serving(proxy, port, async () => {
    await proxied.put("worker", 1, "job", bytes("pay"));
    assert.equal(storedAlone, 2);
    const batched = { subject: "worker", generation: 1, key: "job", value: bytes("bill") };
    assert.deepEqual(await proxied.putMany([batched]), [null]);
    assert.equal(storedAlone, 3);
  });

  const jobs = cluster.app.store("jobs");
  const taken = await jobs.take(10);
  assert.equal(taken.map((job) => `${job.subject} ${job.value}`).join(), "worker pay,worker bill");
  for (const job of taken) await jobs.ack(job);
  assert.deepEqual(await all(jobs.rows("worker")), []);
});

test("a taker follows a split", async () => {
  const jobs = cluster.app.store("jobs");
  const subjects = Array.from({ length: 24 }, (_, i) => `split-${i}`);
  for (const subject of subjects) await jobs.put(subject, 1, "job", bytes("pay"));
  let taken = await jobs.take(4, 600_000);
  await command("store", "split", "jobs", "--yes", "--wait", "--dir", cluster.dir);

  const done = new Set<string>();
  for (; taken.length > 0; taken = await jobs.take(24)) {
    for (const job of taken) {
      await jobs.ack(job);
      done.add(job.subject);
    }
  }
  assert.deepEqual(done, new Set(subjects));
  for (const subject of subjects) assert.deepEqual(await all(jobs.rows(subject)), []);
});

test("calls go on without an authority node and a primary", async () => {
  const subjects = Array.from({ length: 8 }, (_, i) => `failover-${i}`);
  await cluster.without(["authority-0", "ledger-0"], async () => {
    for (const subject of subjects) await ledger.put(subject, 1, "during", bytes("kept"));
    await authority.erase("failover-0");
  });
  const values = await Promise.all(subjects.map((subject) => ledger.get(subject, "during")));
  assert.deepEqual(values, [null, ...Array(7).fill(bytes("kept"))]);
});

test("the library earns fenced", async () => {
  const [port, gatePort] = [ports(), ports()];
  const gate = new Gate("shop", [`http://127.0.0.1:${gatePort}`], "any", { timeoutMs: 10_000 });
  const shop = await openShop(gate, postgres.pool);
  await serving(shop.listener, port, async () => {
    const options = ["--gate-port", gatePort, "--token-file", cluster.tokenFile];
    const printed = await command("check-service", `http://127.0.0.1:${port}`, ...options);
    assert.match(printed, /Level earned: fenced/);
  });
  await postgres.pool.query("UPDATE cenotaph_state SET mark = '', progress = ''");
});

test("a reopened subject's undated rows are neither deleted nor hidden", async () => {
  const port = ports();
  const shop = await openShop(new Gate("shop", [`http://127.0.0.1:${port}`], "any"), postgres.pool);
  const gate: RequestListener = async (asked, answer) => {
    const { writes, reads } = JSON.parse(await text(asked));
    const verdict = () => ({ accepted: true, generation: 3, erased: false, undated: true });
    answer.end(JSON.stringify({ writes: writes.map(verdict), reads: reads.map(verdict) }));
  };
  await postgres.pool.query("INSERT INTO notes VALUES ('by an old writer', 'returned')");
  await serving(gate, port, async () => {
    const nothing = async () => {};
    await assert.rejects(shop.service.write("returned", 3, nothing), /unknown age/);
    await assert.rejects(shop.service.read("returned", nothing), /unknown age/);
    await shop.service.write("rowless", 3, nothing);
  });
  assert.equal(await shop.count(postgres.pool, "returned"), 1);
});

test("a write that got no verdict is handed in once a hub answers", async () => {
  const port = ports();
  const gate = new Gate("shop", [`http://127.0.0.1:${port}`], "token", { timeoutMs: 2000 });
  const claim = { subject: "ann", generation: 1 };
  await assert.rejects(gate.judge([claim]), Unavailable);
  let handedIn: unknown;
  const hub: RequestListener = async (call, answer) => {
    const body = await text(call);
    if (call.url?.endsWith("?unanswered=true")) handedIn = JSON.parse(body);
    answer.end('{"writes": [], "reads": []}');
  };
  await serving(hub, port, () =>
    soon(() =>
      gate.judge([]).then(
        () => handedIn,
        () => false,
      ),
    ),
  );
  const id = (handedIn as { writes: { id: string }[] }).writes[0]!.id;
  assert.match(id, /^[0-9a-f-]{36}$/);
  assert.deepEqual(handedIn, { writes: [{ ...claim, id }] });
});

/** A hub that accepts everything at one generation, and notes the writes that are handed in. */
const lenientHub =
  (generation: number, handedIn: unknown[] = []): RequestListener =>
  async (asked, answer) => {
    const { writes, reads = [] } = JSON.parse(await text(asked));
    if (asked.url?.endsWith("?unanswered=true")) handedIn.push(...writes);
    const verdict = () => ({ accepted: true, generation, erased: false, undated: false });
    answer.end(JSON.stringify({ writes: writes.map(verdict), reads: reads.map(verdict) }));
  };

const shopAt = (port: number, timeoutMs = 30_000) =>
  openShop(new Gate("shop", [`http://127.0.0.1:${port}`], "any", { timeoutMs }), postgres.pool);

test("a write that got no verdict outlives its process", async () => {
  const [port, handedIn, nothing] = [ports(), [] as { subject: string }[], async () => {}];
  const ended = await shopAt(port, 300);
  await assert.rejects(ended.service.write("malformed", -1, nothing), Unavailable);
  await assert.rejects(ended.service.write("orphan", 1, nothing), Unavailable);

  const next = await shopAt(port);
  await serving(lenientHub(1, handedIn), port, async () => {
    await next.service.read("bo", nothing);
    const waiting = "SELECT FROM cenotaph_unanswered WHERE subject = 'orphan'";
    await soon(async () => (await postgres.pool.query(waiting)).rowCount === 0);
  });
  assert.equal(handedIn.filter((write) => write.subject === "orphan").length, 1);
});

test("rows that are restored beside a reopened subject's are not shown", async () => {
  const port = ports();
  const shop = await shopAt(port);
  const write = () => shop.service.write("again", 3, (tx) => shop.fill(tx, "again"));
  const read = () => shop.service.read("again", (tx) => shop.count(tx, "again"));
  await serving(lenientHub(3), port, async () => {
    await Promise.all([write(), write()]);
    await postgres.pool.query("INSERT INTO notes VALUES ('restored', 'again')");
    for (const call of [read, write, () => shop.service.answerExport("again", "")]) {
      await assert.rejects(call, /acceptRows/);
    }
    await shop.service.acceptRows("again");
    assert.equal((await read()).value, 5);
  });
});

test("a count fails while a table is neither read nor listed", async (t) => {
  await postgres.pool.query(`CREATE TABLE "Letters" AS SELECT '7' AS sent_to;
    CREATE TABLE _prisma_migrations ();
    CREATE SCHEMA archive; CREATE TABLE archive.notes ();
    CREATE SCHEMA other; CREATE TABLE other.cenotaph_guard (); CREATE TABLE other.notes ()`);
  t.after(() =>
    postgres.pool.query(`DROP TABLE "Letters", _prisma_migrations;
      DROP SCHEMA archive, other CASCADE`),
  );
  const port = ports();
  const counted = (...impersonal: string[]) =>
    openShop(new Gate("shop", [], "any"), postgres.pool, {
      impersonal: [
        "old_cenotaph_state",
        "old_cenotaph_guard",
        "old_orders",
        "old_notes",
        ...impersonal,
      ],
    });
  await serving((await counted("notes")).listener, port, async () => {
    const answer = await fetch(`http://127.0.0.1:${port}/cenotaph/v1/count`, {
      method: "POST",
      headers: { Authorization: `Bearer ${readFileSync(cluster.tokenFile, "utf8")}` },
      body: '{"subjects": ["7"]}',
    });
    assert.equal(answer.status, 422);
    assert.deepEqual(Object(await answer.json()).unlisted, ["Letters", "archive.notes"]);
  });
  assert.ok(await (await counted("Letters", "archive.*")).service.answerCount(["7"]));
});

test("kept rows have dates, and go only when a hub says so", async (t) => {
  await postgres.pool.query(`CREATE TABLE ledger AS SELECT 'dated' AS customer, due::timestamptz
    FROM unnest(ARRAY['2020-01-01Z', '2090-01-01Z']) AS due`);
  t.after(() => postgres.pool.query("DROP TABLE ledger"));
  const of = async (tx: pg.PoolClient, what: string, subject: string) =>
    (await tx.query(`SELECT ${what} AS it FROM ledger WHERE customer = $1`, [subject])).rows[0].it;
  const deleteDue = "DELETE FROM ledger WHERE customer = $1 AND due <= now()";
  const { listener } = await openShop(new Gate("shop", [], "any"), postgres.pool, {
    kept: [
      {
        table: "ledger",
        why: "Tax law",
        count: (tx, subject) => of(tx, "count(*)::int", subject),
        dates: (tx, subject) => of(tx, "ARRAY[min(due), max(due)]", subject),
        deleteDue: async (tx, subject) => (await tx.query(deleteDue, [subject])).rowCount!,
      },
    ],
  });
  const port = ports();
  const call = async (path: string, body: object) => {
    const headers = { Authorization: `Bearer ${readFileSync(cluster.tokenFile, "utf8")}` };
    const options = { method: "POST", headers, body: JSON.stringify(body) };
    return Object(
      await (await fetch(`http://127.0.0.1:${port}/cenotaph/v1/${path}`, options)).json(),
    );
  };
  await serving(listener, port, async () => {
    for (const [expire, first] of [
      [false, "2020"],
      [true, "2090"],
    ]) {
      const targets = [{ subject: "dated", generation: 2, expire }];
      await call("erase", { expect: "", mark: "", progress: "", limit: 9, targets });
      const [kept] = (await call("count", { subjects: ["dated"] })).results[0].retained;
      assert.equal(kept.first_due, `${first}-01-01T00:00:00.000Z`);
      assert.equal(kept.until, "2090-01-01T00:00:00.000Z");
    }
  });
});

test("kept rows are declared, and never pass for a reopened subject's", async (t) => {
  await postgres.pool.query("CREATE TABLE ledger AS SELECT 'taxed' AS customer");
  t.after(() => postgres.pool.query("DROP TABLE ledger"));
  const port = ports();
  const gate = new Gate("shop", [`http://127.0.0.1:${port}`], "any");
  const query = "SELECT count(*)::int FROM ledger WHERE customer = $1";
  const { service } = await openShop(gate, postgres.pool, {
    linked: undefined,
    kept: [
      {
        table: "ledger",
        why: "Tax law",
        count: async (tx, subject) => (await tx.query(query, [subject])).rows[0].count,
      },
    ],
  });
  assert.deepEqual(JSON.parse(JSON.stringify(await service.answerCount(["taxed", "untaxed"]))), {
    results: [
      { rows: 0, generation: 1, retained: [{ table: "ledger", rows: 1, why: "Tax law" }] },
      { rows: 0, generation: 1 },
    ],
  });
  await serving(lenientHub(3), port, async () => {
    await assert.rejects(
      service.write("taxed", 3, async () => {}),
      /kept rows from before/,
    );
    await service.write("untaxed", 3, async () => {});
  });

  const namesOnly = await openShop(gate, postgres.pool, { kept: Object(["ledger"]) });
  await assert.rejects(namesOnly.service.answerCount(["taxed"]), /ledger/);
});

test("a hub that does not date rows is not taken to call them old", async () => {
  const port = ports();
  const gate = new Gate("shop", [`http://127.0.0.1:${port}`], "token");
  const hub: RequestListener = (_, answer) =>
    answer.end('{"writes": [{"accepted": true}], "reads": []}');
  await serving(hub, port, async () => {
    const { writes } = await gate.judge([{ subject: "ann", generation: 3 }]);
    assert.equal(writes[0]?.undated, true);
  });
});

test("a service outlives an idle connection that the server ends", async () => {
  const { pool } = postgres;
  const shop = await openShop(cluster.app.gate("shop"), pool);
  const ender = await pool.connect();
  const idle = await pool.connect();
  const { rows } = await idle.query("SELECT pg_backend_pid() AS pid");
  idle.release();
  // The pool also removes other connections, when they have been idle for long.
  const dropped = new Promise((resolve) => pool.on("remove", (one) => one === idle && resolve(0)));
  await ender.query("SELECT pg_terminate_backend($1)", [rows[0].pid]);
  await dropped;
  ender.release();
  assert.ok(await shop.service.answerState());
});

test("a service's customer is exported, erased, restored and reopened", async () => {
  const port = ports();
  const shop = await openShop(cluster.app.gate("shop"), postgres.pool);
  const write = (id: string, generation: number) =>
    shop.service.write(id, generation, (tx) => shop.fill(tx, id));
  const shown = async (id: string) =>
    (await shop.service.read(id, (tx) => shop.count(tx, id))).value;
  await serving(shop.listener, port, async () => {
    const kind = ["--kind", "service", "--level", "fenced", "--token-file", cluster.tokenFile];
    const url = `http://127.0.0.1:${port}`;
    await command("store", "add", "shop", ...kind, "--url", url, "--dir", cluster.dir);
    await Promise.all(Array.from({ length: 300 }, () => write("ann", 1)));
    await write("bo", 1);
    const swallowing = shop.service.write("bo", 1, async (tx) => {
      await shop.fill(tx, "bo");
      await tx.query("SELECT 1/0").catch(() => {});
    });
    await assert.rejects(swallowing, /rolled back/);
    assert.equal(new Set((await authority.export("ann")).map((row) => row.key)).size, 600);
    await shop.backup();

    await cluster.without(["hub-0"], async () => {
      await cluster.erase("ann");
      assert.equal(await shop.count(postgres.pool, "ann"), 0);
      await assert.rejects(write("ann", 1), refused("erased"));
    });
    await shop.restore();
    assert.equal(await shown("ann"), null);
    await soon(async () => (await shop.count(postgres.pool, "ann")) === 0);

    await cluster.erase("ann");
    await authority.reopen("ann");
    await write("ann", 3);
    assert.deepEqual([await shown("ann"), await shown("bo")], [2, 2]);

    await command("store", "fence", "shop", "local", "--dir", cluster.dir);
    await soon(async () => shop.service.fence === "local");
    await authority.erase("cy");
    await cluster.without(["hub-0", "hub-1"], async () => {
      await Promise.all([write("ann", 3), write("bo", 1), write("bo", 1)]);
      assert.deepEqual([await shown("ann"), await shown("bo"), await shown("cy")], [4, 6, null]);
      await assert.rejects(write("cy", 1), refused("erased"));
      await assert.rejects(write("ann", 1), refused("stale_generation"));
    });
    await soon(async () =>
      /write_refused/.test(await command("audit", "cy", "--dir", cluster.dir)),
    );

    await command(
      "store",
      "add",
      "shop",
      ...kind,
      "--url",
      url,
      "--directory",
      "--dir",
      cluster.dir,
    );
    assert.deepEqual(await authority.resolve("email", "bo@example.com"), ["bo"]);
    assert.match(
      await command("erase", "bos-phone", "--dry-run", "--json", "--dir", cluster.dir),
      /other_spelling/,
    );
    await assert.rejects(authority.erase("bo@example.com"), { status: 409 });
    await authority.erase("literal@example.com", { literalIds: true });

    const asked: string[] = [];
    const vendor = handler(
      {
        level: "attested",
        needs: ["email"],
        async erase({ identifiers }) {
          const known = asked.includes(String(identifiers.email));
          asked.push(String(identifiers.email));
          return known ? "R-1" : { retryAfterS: 1 };
        },
      },
      readFileSync(cluster.tokenFile, "utf8"),
    );
    const vendorPort = ports();
    await serving(vendor, vendorPort, async () => {
      const attested = [
        ...kind.map((word) => word.replace("fenced", "attested")),
        "--needs",
        "email",
      ];
      await command(
        "store",
        "add",
        "mailer",
        ...attested,
        "--url",
        `http://127.0.0.1:${vendorPort}`,
        "--dir",
        cluster.dir,
      );
      const { state, weaker_stores, stores } = await cluster.erase("bo");
      assert.deepEqual(
        [state, weaker_stores, stores.mailer?.reference],
        ["settled", ["mailer"], "R-1"],
      );
      assert.ok(asked.includes("bo@example.com"));
    });
  });
});

test("a sweep waits for the disk", async () => {
  for (const [session, purpose, expected] of [
    ["off", "sweep", "local"],
    ["off", "write", "off"],
    ["remote_apply", "sweep", "remote_apply"],
  ] as const) {
    const database = new PostgreSQL(async () => {
      const client = await postgres.pool.connect();
      await client.query(`SET synchronous_commit = ${session}`);
      return client;
    });
    await database.transaction(purpose, async (tx) => {
      const { rows } = await tx.query("SHOW synchronous_commit");
      await tx.query("RESET synchronous_commit");
      assert.equal(rows[0].synchronous_commit, expected);
    });
  }
});

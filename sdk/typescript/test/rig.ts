// Real servers for the tests: a cluster, PostgreSQL, and a service with two tables.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { chownSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer, type RequestListener } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { Cluster, type Gate, handler, PostgreSQL, Service, type Tables } from "cenotaph";
import pg from "pg";

/** Far above what any step needs, so that a slow machine does not fail a test. */
export const PATIENCE_MS = 100_000;

const NOBODY = 65534;
export const TOKEN = "the-services-token";
const TABLES = ["orders", "notes"];
const run = promisify(execFile);
let nextPort = Number(process.env.FIRST_PORT ?? 20900);

/** The first of some ports that no other test has. */
export const ports = (count = 1) => (nextPort += count) - count;

export async function command(...words: (string | number)[]): Promise<string> {
  const program = process.env.CENOTAPH ?? assert.fail("CENOTAPH must name the command");
  return (await run(program, words.map(String)).catch((e) => assert.fail(e.stdout + e.stderr)))
    .stdout;
}

export async function soon(attempt: () => Promise<unknown>): Promise<void> {
  const deadline = Date.now() + PATIENCE_MS;
  while (!(await attempt())) {
    assert.ok(Date.now() < deadline, "It never happened");
    await sleep(50);
  }
}

export async function serving(listener: RequestListener, port: number, work: () => Promise<void>) {
  const server = createServer(listener).listen(port, "127.0.0.1");
  await once(server, "listening");
  try {
    await work();
  } finally {
    server.close().closeAllConnections();
  }
}

export async function startCluster() {
  const folder = mkdtempSync(join(tmpdir(), "cluster"));
  const dir = join(folder, "run");
  const tokenFile = join(folder, "token");
  const topology = join(folder, "topology.json");
  const stores = [
    { name: "ledger", kind: "key-value" },
    { name: "jobs", kind: "queue" },
  ];
  const shape = { hubs: 2, stores, shards: { ledger: 2 }, copies: { ledger: 3 } };
  writeFileSync(tokenFile, TOKEN);
  writeFileSync(topology, JSON.stringify(shape));
  await command("up", "--dir", dir, "--base-port", ports(40), "--topology", topology);
  const file = JSON.parse(readFileSync(join(dir, "cluster.json"), "utf8"));
  const open = (token?: string) =>
    new Cluster(join(dir, "app.json"), { token, timeoutMs: PATIENCE_MS });
  const { authority } = open(file.tokens.operator);
  return {
    dir,
    tokenFile,
    authority,
    app: open(),
    erase: async (id: string) => authority.wait((await authority.erase(id)).id, PATIENCE_MS),

    /** Kills the nodes, and afterwards starts them again. */
    async without(nodes: string[], work: () => Promise<void>) {
      for (const node of nodes) {
        process.kill(Number(readFileSync(join(dir, "nodes", node, "node.pid"), "utf8")), "SIGKILL");
      }
      await work().finally(() => command("up", "--dir", dir));
    },

    async stop() {
      await command("down", "--dir", dir);
      rmSync(folder, { recursive: true });
    },
  };
}

async function createTables(pool: pg.Pool) {
  for (const table of TABLES) {
    await pool.query(`CREATE TABLE ${table} (id text PRIMARY KEY, customer text)`);
    await pool.query(`CREATE INDEX ON ${table} (customer)`);
  }
}

export async function startPostgres() {
  const programs = `/usr/lib/postgresql/${readdirSync("/usr/lib/postgresql").sort().at(-1)}/bin`;
  const folder = mkdtempSync(join(tmpdir(), "postgres"));
  const port = ports();
  // PostgreSQL refuses to run as root.
  const user = process.getuid?.() === 0 ? { uid: NOBODY, gid: NOBODY } : undefined;
  if (user) chownSync(folder, user.uid, user.gid);
  const options = { ...user, cwd: folder };
  await run(`${programs}/initdb`, ["-D", "data", "-U", "shop", "-N"], options);
  const words = ["-D", "data", "-k", folder, "-p", String(port), "-F"];
  const server = spawn(`${programs}/postgres`, words, { ...options, stdio: "ignore" });
  const open = (database: string) =>
    new pg.Pool({ host: "127.0.0.1", port, user: "shop", database });
  const pool = open("postgres");
  await soon(() => pool.query("SELECT 1").catch(() => false));
  await createTables(pool);
  let databases = 0;
  return {
    pool,

    /** Its connections are opened after the `first` statements. */
    async newDatabase(first: string[]) {
      const name = `shop${++databases}`;
      await pool.query(`CREATE DATABASE ${name}`);
      const early = open(name);
      for (const statement of first) await early.query(statement);
      await early.end();
      const made = open(name);
      await createTables(made);
      return made;
    },

    async stop() {
      await pool.end();
      server.kill();
      await once(server, "exit");
      rmSync(folder, { recursive: true });
    },
  };
}

export async function openShop(
  gate: Gate,
  pool: pg.Pool,
  more: Partial<Tables<pg.PoolClient>> = {},
) {
  const both = `(${TABLES.map((table) => `TABLE ${table}`).join(" UNION ALL ")}) AS every_row`;
  const everything = ["cenotaph_state", "cenotaph_guard", ...TABLES];
  const forAll = (statement: (table: string) => string) =>
    pool.query(everything.map(statement).join(";"));

  const test = {
    async fill(tx: pg.PoolClient, subject: string) {
      for (const table of TABLES) {
        await tx.query(`INSERT INTO ${table} VALUES ($1, $2)`, [randomUUID(), subject]);
      }
    },
    async count(tx: pg.PoolClient | pg.Pool, subject: string): Promise<number> {
      const query = `SELECT count(*)::int FROM ${both} WHERE customer = $1`;
      return (await tx.query(query, [subject])).rows[0].count;
    },
    backup: () =>
      forAll((t) => `DROP TABLE IF EXISTS old_${t}; CREATE TABLE old_${t} AS TABLE ${t}`),
    restore: () => forAll((t) => `DELETE FROM ${t}; INSERT INTO ${t} TABLE old_${t}`),
  };

  const service = await Service.open<pg.PoolClient>(gate, new PostgreSQL(pool), {
    count: test.count,
    impersonal: everything.map((table) => `old_${table}`),
    resolve: async (_tx, kind, value) =>
      `${kind} ${value}` === "email bo@example.com" ? ["bo"] : [],
    identifiers: async (_tx, subject) => ({ email: `${subject}@example.com` }),
    linked: async (_tx, subject) => (subject === "bos-phone" ? ["bo"] : []),
    async delete(tx, subject, limit) {
      let removed = 0;
      for (const table of TABLES) {
        const chosen = `SELECT id FROM ${table} WHERE customer = $1 LIMIT $2`;
        const statement = `DELETE FROM ${table} WHERE id IN (${chosen})`;
        removed += (await tx.query(statement, [subject, limit - removed])).rowCount ?? 0;
      }
      return removed;
    },
    async export(tx, subject, after, limit) {
      const query = `SELECT id FROM ${both} WHERE customer = $1 AND id > $2 ORDER BY id LIMIT $3`;
      const { rows } = await tx.query(query, [subject, after, limit]);
      return rows.map((row) => ({ key: row.id, value: Buffer.from(subject) }));
    },
    ...more,
  });
  return { ...test, service, listener: handler(service, TOKEN, test) };
}

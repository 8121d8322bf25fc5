// An app of a released library, which testing/compatibility/run points at a new cluster.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { Cluster, Refused } from "cenotaph";

const folder = process.argv[2];
const { operator } = JSON.parse(readFileSync(`${folder}/cluster.json`, "utf8")).tokens;
const open = (token?: string) => new Cluster(`${folder}/app.json`, { token, timeoutMs: 100_000 });
const store = open().store("spare");
const { authority } = open(operator);
const value = Buffer.from("v");

const writes = ["di", "ed"].map((subject) => ({ subject, generation: 1, key: "k", value }));
assert.deepEqual(await store.putMany(writes), [null, null]);
assert.deepEqual(await store.get("di", "k"), value);
assert.equal((await authority.wait((await authority.erase("di")).id, 100_000)).state, "complete");
assert.equal((await authority.eraseMany(["ed"]))[0]?.subject, "ed");
assert.equal(await store.get("ed", "k"), null);
await assert.rejects(store.put("di", 1, "late", value), Refused);
assert.equal((await authority.reopen("di")).generation, 3);

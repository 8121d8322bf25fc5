import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { json } from "node:stream/consumers";
import { test } from "node:test";
import { type Claim, Gate, Problem } from "cenotaph";

test("calls behind a slow hub share a request and get their own verdicts", async (t) => {
  let calls = 0;
  let release = () => {};
  const released = new Promise<void>((resolve) => (release = resolve));
  // It gives each subject its number as its generation, and refuses the odd ones.
  const hub = createServer(async (request, response) => {
    calls++;
    const { writes, reads } = (await json(request)) as { writes: Claim[]; reads: string[] };
    if (writes.some(({ subject }) => subject === "0")) await released;
    response.statusCode = writes.some(({ generation }) => generation < 0) ? 400 : 200;
    response.end(
      JSON.stringify({
        writes: writes.map(({ subject }) => ({
          accepted: Number(subject) % 2 === 0,
          expected_generation: Number(subject),
        })),
        reads: reads.map((subject) => ({ generation: Number(subject), erased: false })),
      }),
    );
  }).listen(0, "127.0.0.1");
  await once(hub, "listening");
  t.after(() => hub.close().closeAllConnections());
  const gate = new Gate("crm", [`http://127.0.0.1:${(hub.address() as AddressInfo).port}`], "any");

  const hung = [];
  for (let i = 0; i < 2; i++) {
    hung.push(gate.judge([{ subject: "0", generation: 1 }]));
    await once(hub, "request");
  }
  const malformed = assert.rejects(gate.judge([{ subject: "7", generation: -1 }]), Problem);
  const numbers = Array.from({ length: 60 }, (_, i) => i + 1);
  await Promise.all(
    numbers.map(async (n) => {
      const { writes, reads } = await gate.judge(
        Array(n % 3).fill({ subject: String(n), generation: 1 }),
        Array(n % 4).fill(String(n)),
      );
      assert.deepEqual(
        writes.map((one) => [one.accepted, one.expected_generation]),
        Array(n % 3).fill([n % 2 === 0, n]),
      );
      assert.deepEqual(
        reads.map((one) => one.generation),
        Array(n % 4).fill(n),
      );
    }),
  );
  await malformed;
  release();
  await Promise.all(hung);

  assert.equal(calls, 4);
});

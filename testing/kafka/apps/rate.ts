// rate.js CLUSTER_FILE BROKERS RECORDS    prints one thread's rates for KafkaLibrariesBenchmark
import assert from "node:assert";
import { Cluster, KafkaGate } from "cenotaph";
import kafkajs from "kafkajs";

const [file, brokers, records] = process.argv.slice(2) as [string, string, string];
const gate = new KafkaGate(new Cluster(file).gate("gated"));
const kafka = new kafkajs.Kafka({ brokers: brokers.split(","), logLevel: 0 });
const producer = kafka.producer({ createPartitioner: kafkajs.Partitioners.DefaultPartitioner });
const value = Buffer.alloc(100, "x");
await producer.connect();

async function plain(subjects: string[]) {
  await producer.send({ topic: "plain", messages: subjects.map((key) => ({ key, value })) });
}

async function gated(subjects: string[]) {
  const jobs = subjects.map((subject) => ({ subject, generation: 1, key: subject, value }));
  assert((await gate.send(producer, "gated", jobs)).every((refused) => !refused));
}

for (let round = 0; round < 4; round++) {
  for (const size of [500, 5000]) {
    for (const send of [plain, gated]) {
      const began = performance.now();
      for (let n = 0; n < +records; n += size) {
        await send(Array.from({ length: size }, (_, i) => `cus-${n + i}`));
      }
      const rate = Math.round((+records * 1000) / (performance.now() - began));
      console.log(`FIGURE typescript, round ${round}, ${send.name} ${size}: ${rate} a second`);
    }
  }
}
process.exit(0);

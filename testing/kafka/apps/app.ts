// app.js CLUSTER_FILE BROKERS TOPIC send|twice|stall|transact|abort SUBJECT... | work LAST_VALUE | follow
import { once } from "node:events";
import { Cluster, KafkaGate, type KafkaSender, UnlabelledRecord } from "cenotaph";
import kafkajs, { type KafkaMessage } from "kafkajs";

const [file, brokers, topic, verb, ...words] = process.argv.slice(2) as string[] &
  [string, string, string, string];
const gate = new KafkaGate(new Cluster(file).gate(topic));
const kafka = new kafkajs.Kafka({ brokers: brokers.split(","), logLevel: 0 });

const createPartitioner = kafkajs.Partitioners.DefaultPartitioner;
let stalls = verb === "stall" || verb === "transact";

/** It may wait for a line between the gate's first verdict and the send. */
async function send(sender: KafkaSender) {
  const stalling: KafkaSender = {
    ...sender,
    async send(record) {
      if (stalls) {
        stalls = false;
        console.log("judged");
        await once(process.stdin, "data");
      }
      return sender.send(record);
    },
  };
  const jobs = words.map((subject) => ({ subject, generation: 1, key: subject, value: subject }));
  for (const refused of await gate.send(stalling, topic, jobs)) {
    console.log(refused?.reason ?? "sent");
  }
}

async function produce() {
  const transactionalId = verb === "transact" || verb === "abort" ? topic : undefined;
  const producer = kafka.producer({ createPartitioner, transactionalId });
  await producer.connect();
  if (verb === "twice") {
    await send(producer);
    stalls = true;
  }
  if (!transactionalId) return send(producer);
  let transaction = await producer.transaction();
  try {
    await send(transaction);
  } catch {
    console.log("failed");
    await transaction.abort();
    await send((transaction = await producer.transaction()));
  }
  await (verb === "abort" ? transaction.abort() : transaction.commit());
}

async function work() {
  const groupId = verb === "follow" ? topic : "workers";
  const consumer = kafka.consumer({ groupId, maxWaitTimeInMs: 200 });
  await consumer.subscribe({ topic, fromBeginning: true });
  let subjectOf: ((message: KafkaMessage) => string | undefined) | undefined;
  await new Promise<void>((done) =>
    consumer.run({
      eachBatchAutoResolve: false,
      autoCommitThreshold: 1,
      async eachBatch(payload) {
        try {
          await gate.poll(
            payload,
            (jobs) => {
              for (const job of jobs) console.log(`${job.subject} ${job.generation}`);
              if (jobs.some((job) => `${job.message.value}` === words[0])) done();
            },
            subjectOf,
          );
        } catch (error) {
          if (!(error instanceof UnlabelledRecord)) throw error;
          console.log(`unlabelled ${error.offset}`);
          subjectOf = (message) => message.key?.toString();
        }
      },
    }),
  );
  await consumer.disconnect();
}

await (verb === "work" || verb === "follow" ? work() : produce());
process.exit(0);

// app.js CLUSTER_FILE BROKERS TOPIC send|stall SUBJECT... | work LAST_VALUE
import { once } from "node:events";
import { Cluster, KafkaGate, type KafkaSender, UnlabelledRecord } from "cenotaph";
import kafkajs, { type KafkaMessage } from "kafkajs";

const [file, brokers, topic, verb, ...words] = process.argv.slice(2) as string[] &
  [string, string, string, string];
const gate = new KafkaGate(new Cluster(file).gate(topic));
const kafka = new kafkajs.Kafka({ brokers: brokers.split(","), logLevel: 0 });

async function send() {
  const producer = kafka.producer({ createPartitioner: kafkajs.Partitioners.DefaultPartitioner });
  await producer.connect();
  let stalls = true;
  const stalling: KafkaSender = {
    async send(record) {
      if (stalls) {
        stalls = false;
        console.log("judged");
        await once(process.stdin, "data");
      }
      return producer.send(record);
    },
  };
  const jobs = words.map((subject) => ({ subject, generation: 1, key: subject, value: subject }));
  for (const refused of await gate.send(verb === "stall" ? stalling : producer, topic, jobs)) {
    console.log(refused?.reason ?? "sent");
  }
}

async function work() {
  const consumer = kafka.consumer({ groupId: "workers", maxWaitTimeInMs: 200 });
  await consumer.subscribe({ topic, fromBeginning: true });
  let subjectOf: ((message: KafkaMessage) => string | undefined) | undefined;
  await new Promise<void>((done) =>
    consumer.run({
      eachBatchAutoResolve: false,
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

await (verb === "work" ? work() : send());
process.exit(0);

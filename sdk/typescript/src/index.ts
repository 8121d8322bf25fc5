export { Authority } from "./authority.js";
export type {
  BatchResult,
  Erasure,
  ExportedRow,
  StoreProgress,
  Subject,
  Terms,
} from "./authority.js";
export { Cluster } from "./cluster.js";
export { PostgreSQL } from "./database.js";
export type { Database, PostgresClient, PostgresPool, Purpose } from "./database.js";
export { CenotaphError, Held, Problem, Refused, Unavailable } from "./errors.js";
export { Gate } from "./gate.js";
export type { Answer, Claim, ReadVerdict, Screened, Verdict } from "./gate.js";
export { KafkaGate, UnlabelledRecord } from "./kafka.js";
export type { Incoming, KafkaBatch, KafkaSender, Outgoing } from "./kafka.js";
export { Service } from "./service.js";
export type { Reading, Tables } from "./service.js";
export { Store } from "./store.js";
export type { Job, Row, Write } from "./store.js";
export type { Kept } from "./tables.js";
export type { AttestedService, CountedService, EraseRequest, Waiting } from "./unfenced.js";
export { handler } from "./web.js";
export type { TestRoutes } from "./web.js";

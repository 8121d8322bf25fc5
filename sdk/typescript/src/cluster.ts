import { readFileSync } from "node:fs";
import { Authority } from "./authority.js";
import { Gate } from "./gate.js";
import { Transport } from "./http.js";
import { Store } from "./store.js";

const FORMAT = 1;
const HUB = "(hub)";

/** A store knows a repeated write by its key for two minutes. */
const LONGEST_TIMEOUT_MS = 100_000;

interface ClusterFile {
  format: number;
  nodes: { name: string; store: string | null; http: string }[];
  tokens: { writer: string };
  ca_pem?: string | null;
}

/**
 * A cluster, as its app.json or cluster.json describes it. The token defaults to the file's writer
 * token. Each call tries one node after another for up to `timeoutMs`, and then is Unavailable.
 */
export class Cluster {
  readonly authority: Authority;
  readonly #file: ClusterFile;
  readonly #token: string;
  readonly #transport: Transport;

  constructor(file: string, options: { token?: string; timeoutMs?: number } = {}) {
    this.#file = JSON.parse(readFileSync(file, "utf8")) as ClusterFile;
    if (this.#file.format !== FORMAT) {
      throw new RangeError(`${file} is not a cluster file of format ${FORMAT}`);
    }
    const { token = this.#file.tokens.writer, timeoutMs = 30_000 } = options;
    if (!(timeoutMs > 0 && timeoutMs <= LONGEST_TIMEOUT_MS)) {
      throw new RangeError(`timeoutMs must be above 0, and at most ${LONGEST_TIMEOUT_MS}`);
    }
    this.#token = token;
    this.#transport = new Transport(token, this.#file.ca_pem ?? undefined, timeoutMs);
    this.authority = new Authority(this.#transport, this.#urlsOf(null));
  }

  /** A built-in store. Keep the result, since it remembers where the shards are. */
  store(name: string): Store {
    return new Store(name, this.#transport, this.#urlsOf(null));
  }

  /** The hubs' gate for a service that has joined under this name. */
  gate(service: string): Gate {
    const hubs = this.#urlsOf(HUB);
    if (hubs.length === 0) throw new RangeError("The cluster has no hubs");
    const options = { caPem: this.#file.ca_pem ?? undefined, timeoutMs: this.#transport.timeoutMs };
    return new Gate(service, hubs, this.#token, options);
  }

  close(): void {
    this.#transport.close();
  }

  #urlsOf(store: string | null): string[] {
    return this.#file.nodes.filter((node) => node.store === store).map((node) => node.http);
  }
}

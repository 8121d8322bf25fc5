// The types that the console's comments name. `npm run check` generates the API's from openapi.yaml.
import type { components, paths } from "../target/openapi.js";

type Schemas = components["schemas"];

/** A path of the API, with any text in place of each parameter. */
type Filled<P> = P extends `${infer Head}{${string}}${infer Tail}`
  ? `${Head}${string}${Filled<Tail>}`
  : P;

/** The route that a path means: its own, or else one with parameters and as many steps. */
type RoutesOf<Path extends string> = Path extends keyof paths
  ? Path
  : {
      [P in keyof paths]: Path extends Filled<P>
        ? Steps<Path> extends Steps<P>
          ? P
          : never
        : never;
    }[keyof paths];

type Steps<P> = P extends `${string}/${infer Rest}` ? [1, ...Steps<Rest>] : [];

type Success<Responses> = {
  [Status in keyof Responses & (200 | 201 | 202)]: Responses[Status] extends {
    content: { "application/json": infer Body };
  }
    ? Body
    : never;
}[keyof Responses & (200 | 201 | 202)];

declare global {
  /** The body of a successful answer. It is `never` for a call that the API does not have. */
  type Answer<
    Method extends "get" | "post",
    Path extends string,
  > = paths[RoutesOf<Path>][Method] extends { responses: infer Responses }
    ? Success<Responses>
    : never;

  type Item<Path extends string> = Answer<"get", Path> extends { items: (infer T)[] } ? T : never;

  /** Reads up to `limit` items of a list, from a cursor. */
  type Source<T> = (
    cursor: any,
    limit: number,
    signal: AbortSignal,
  ) => Promise<{ items: T[]; next: any }>;

  type Column<T> = { title: string; cell: (item: T) => unknown; class?: string };

  type Sample = {
    atMs: number;
    counts: Answer<"get", "/v1/erasures/counts">;
    stores: Store[];
    alerts: Alert[];
  };

  /** What each page is given. */
  type Visit = {
    id?: string;
    query: Record<string, string>;
    signal: AbortSignal;
    operator: boolean;
    /** That of the token. */
    name: string;
    pulse: ReturnType<typeof import("../src/main/resources/console/pulse.js").startPulse>;
  };

  type Alert = Schemas["Alert"];
  type AuditEvent = Schemas["AuditEvent"] & {
    expected_generation?: number;
    observed_generation?: number;
  };
  type Batch = Schemas["Batch"];
  type Erasure = Schemas["Erasure"];
  type ErasureSummary = Schemas["ErasureSummary"];
  type Health = Schemas["Health"];
  type Hold = Schemas["Hold"];
  type Preview = Schemas["Preview"];
  type Progress = Schemas["Progress"];
  type Retained = Schemas["Retained"];
  type Store = Schemas["Store"];
  type TablePreview = Schemas["TablePreview"];
  type Token = Schemas["Token"];
  type WrittenOffDisk = Schemas["WrittenOffDisk"];
}

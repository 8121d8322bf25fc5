openapi: "3.1.0"
info:
  title: Cenotaph
  version: "v1"
  description: "An operation's tags say which kind of node serves it, and its security which roles may call it. Follow next until it is null; a page may be short or empty before then."
  license: {name: Apache-2.0, identifier: Apache-2.0}
tags:
  - {name: authority, description: Served by any authority node}
  - {name: store, description: Served by a built-in store's node}
  - {name: hub, description: Served by any hub}
paths:
  /readyz:
    get:
      operationId: ready
      tags: [authority, store]
      summary: Whether the node serves
      security: []
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [node, cluster_id]
                additionalProperties: false
                properties:
                  node: {type: string}
                  cluster_id: {type: string}
        "503": {$ref: "#/components/responses/Problem", description: It does not serve}
        default: {$ref: "#/components/responses/Problem"}
  /metrics:
    get:
      operationId: metrics
      tags: [authority, store]
      summary: Prometheus metrics
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200": {description: Done, content: {text/plain: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /openapi.yaml:
    get:
      operationId: openApi
      tags: [authority, store]
      summary: This file
      security: []
      responses:
        "200": {description: Done, content: {application/yaml: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/routes:
    get:
      operationId: listRoutes
      tags: [authority, store]
      summary: The calls with a token that this node serves
      security: [{token: [operator]}, {token: [auditor]}, {token: [writer]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {type: string}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/backup:
    post:
      operationId: backUp
      tags: [authority, store]
      summary: Take an online backup on this node
      security: [{token: [operator]}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Backup"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures:
    post:
      operationId: erase
      tags: [authority]
      summary: "Erase a subject; asking again gives the same erasure"
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}, {$ref: "#/components/parameters/Prefer"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subject]
              additionalProperties: false
              properties:
                subject: {$ref: "#/components/schemas/Id"}
                expected_generation: {type: integer}
                literal_ids: {type: boolean, description: "Erase an id that looks like an e-mail address even if no store has a row of it, which is otherwise a 409"}
                ticket: {type: string}
                due_at: {type: string, format: date-time}
      responses:
        "202":
          description: Acknowledged
          content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}
        "409": {$ref: "#/components/responses/Problem", description: "The expected generation is wrong, or there is none and the subject was reopened after an earlier erasure"}
        "423":
          $ref: "#/components/responses/Problem"
          description: "Saved but not erased, because of a legal hold (the reason is held) or the brakes (waiting)"
        "503":
          $ref: "#/components/responses/Problem"
          description: "The outcome is unknown. Ask again with the same key or generation, or a subject whom this token has reopened since is erased again"
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listErasures
      tags: [authority]
      summary: "Held requests, then erasures, newest first"
      security: [{token: [operator]}, {token: [auditor]}]
      parameters:
        - {name: state, in: query, description: "With no state and no subject, cancelled requests are left out", schema: {type: string, enum: [partial, settled, complete, held, waiting, cancelled, any]}}
        - {name: subject, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: ticket, in: query, schema: {type: string}}
        - {name: ids, in: query, description: "Erasure ids and ranges, such as 3,10-20", schema: {type: string}}
        - {name: at_risk, in: query, schema: {type: boolean}}
        - {name: retained, in: query, description: Whether they wait only for kept rows, schema: {type: boolean}}
        - {name: older_than_s, in: query, schema: {type: integer}}
        - {name: newer_than_s, in: query, schema: {type: integer}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/ErasureSummary"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/check:
    post:
      operationId: checkSubjects
      tags: [authority]
      summary: "Check up to 10,000 subjects of a list before its first part is sent; nobody is erased"
      security: [{token: [operator]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subjects]
              additionalProperties: false
              properties:
                subjects: {type: array, items: {$ref: "#/components/schemas/Id"}}
                literal_ids: {type: boolean, description: "Refuse no id for looking like an e-mail address"}
                list_key: {type: string, description: "Names the list. The authority remembers when any token first gave this key."}
      responses:
        "200":
          description: No id would be refused
          content:
            application/json:
              schema:
                type: object
                required: [reopened]
                additionalProperties: false
                properties:
                  reopened:
                    type: array
                    items:
                      type: object
                      required: [subject, generation, since_first_check]
                      additionalProperties: false
                      properties:
                        subject: {$ref: "#/components/schemas/Id"}
                        generation: {type: integer}
                        since_first_check: {type: boolean, description: "The subject was reopened after the list_key was first given"}
        "409": {$ref: "#/components/responses/Problem", description: "Some ids look like e-mail addresses, and no store has a row of them"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/batch:
    post:
      operationId: eraseBatch
      tags: [authority]
      summary: "Erase up to 10,000 subjects; if one id is bad, none is erased"
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}, {$ref: "#/components/parameters/Prefer"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subjects]
              additionalProperties: false
              properties:
                subjects: {type: array, items: {$ref: "#/components/schemas/Id"}}
                ticket: {type: string}
                due_at: {type: string, format: date-time}
                expected_generations: {type: object, additionalProperties: {type: integer}, description: "The generation to end, for each subject where that is not 1. A subject at any other generation is left alone."}
                literal_ids: {type: boolean, description: "Erase an id that looks like an e-mail address even if no store has a row of it, which is otherwise a 409"}
                batch_key: {type: string, description: "For a file that is sent in several calls: a random text that is the same in each, so that the brakes treat them as one batch"}
                subjects_to_follow: {type: integer, description: How many subjects the later calls of that file will bring}
      responses:
        "202":
          description: All are acknowledged
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
                  next: {type: [string, "null"]}
        "207":
          description: "Some are held or wait, or were skipped as reopened"
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/BatchResult"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/counts:
    get:
      operationId: countErasures
      tags: [authority]
      summary: How many erasures are in each state
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [partial, settled, complete, held, waiting, cancelled, at_risk, retained]
                additionalProperties: false
                properties:
                  partial: {type: integer}
                  settled: {type: integer}
                  complete: {type: integer}
                  held: {type: integer}
                  waiting: {type: integer, description: Requests that the brakes keep waiting}
                  cancelled: {type: integer}
                  at_risk: {type: integer}
                  retained: {type: integer, description: Those of the settled ones that wait only for kept rows}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}:
    get:
      operationId: getErasure
      tags: [authority]
      summary: One erasure or held request
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        "404": {$ref: "#/components/responses/Problem", description: There is none}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/cancel:
    post:
      operationId: cancelErasure
      tags: [authority]
      summary: Cancel a held or waiting request
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        "409": {$ref: "#/components/responses/Problem", description: The tombstone exists}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/approve:
    post:
      operationId: approveRequest
      tags: [authority]
      summary: "Approve one waiting request, and leave the rest of its batch"
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        "409": {$ref: "#/components/responses/Problem", description: "The caller is no second person"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/due-date:
    post:
      operationId: changeDueDate
      tags: [authority]
      summary: "Change the due date of a waiting request or a partial erasure"
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/NewDueDate"}}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        "409": {$ref: "#/components/responses/Problem", description: "It has finished, or was cancelled"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/policy:
    get:
      operationId: getPolicy
      tags: [authority]
      summary: "The brakes in force, and any proposal to loosen them"
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: setPolicy
      tags: [authority]
      summary: "Tighten the brakes, or propose to loosen them"
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/PolicyChange"}}}}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
        "202": {description: "Not in force: it is looser, and waits for a second person", content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/policy/proposals/{id}/approve:
    post:
      operationId: approveProposal
      tags: [authority]
      summary: "Put a looser policy in force"
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
        "409": {$ref: "#/components/responses/Problem", description: "The caller is no second person"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/policy/proposals/{id}/cancel:
    post:
      operationId: cancelProposal
      tags: [authority]
      summary: "Withdraw a proposal"
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Policy"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batches:
    get:
      operationId: listBatches
      tags: [authority]
      summary: "The batches that the brakes keep waiting, oldest first"
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: cursor, in: query, schema: {type: string}}, {name: limit, in: query, schema: {type: integer}}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Batches"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batches/{id}:
    get:
      operationId: getBatch
      tags: [authority]
      summary: "One batch, even if it no longer waits"
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batches/{id}/requests:
    get:
      operationId: listBatchRequests
      tags: [authority]
      summary: "The requests of a batch, oldest first"
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {name: cursor, in: query, schema: {type: string}}, {name: limit, in: query, schema: {type: integer}}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/BatchRequests"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batches/{id}/approve:
    post:
      operationId: approveBatch
      tags: [authority]
      summary: "Approve every request of a batch"
      security: [{token: [operator]}]
      parameters: [{name: subjects, in: query, description: "Refuse unless it has this many. A batch that is growing needs it.", schema: {type: integer}}, {name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
        "409": {$ref: "#/components/responses/Problem", description: "The caller is no second person"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/batches/{id}/cancel:
    post:
      operationId: cancelBatch
      tags: [authority]
      summary: "Cancel every request of a batch that has no tombstone yet"
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Batch"}}}}
        "409": {$ref: "#/components/responses/Problem", description: "None of them waits any more"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/retry:
    post:
      operationId: retryErasure
      tags: [authority]
      summary: Retry the pending stores now
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "202":
          description: Asked
          content:
            application/json:
              schema:
                type: object
                required: [stores]
                additionalProperties: false
                properties:
                  stores: {type: array, items: {type: string}}
        "409": {$ref: "#/components/responses/Problem", description: It waits for no store}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/other-subjects:
    post:
      operationId: declareOtherSubject
      tags: [authority]
      summary: Declare that a store's rows under another spelling of the id are someone else's
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [store, stored_as, reason]
              additionalProperties: false
              properties:
                store: {type: string}
                stored_as: {type: string}
                reason: {type: string, description: It goes in the audit log and on the certificate}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Erasure"}}}}
        "409": {$ref: "#/components/responses/Problem", description: The store has reported no such spelling}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/delete-newer-rows:
    post:
      operationId: deleteNewerRows
      tags: [authority]
      summary: Order the deletion of the subject's rows whose generation is above the tombstone's
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reason]
              additionalProperties: false
              properties:
                reason: {type: string, description: It goes in the audit log}
      responses:
        "202": {description: Ordered, content: {application/json: {schema: {type: object, properties: {stores: {type: array, items: {type: string}}}}}}}
        "409": {$ref: "#/components/responses/Problem", description: No store has reported such rows}
        default: {$ref: "#/components/responses/Problem"}
  /v1/reports/{month}:
    get:
      operationId: getReport
      tags: [authority]
      summary: A signed account of the requests that were received in a month, as they stand now
      security: [{token: [operator]}, {token: [auditor]}]
      parameters:
        - {name: month, in: path, required: true, description: "In UTC, such as 2027-01", schema: {type: string}}
        - {name: format, in: query, schema: {type: string, enum: [json, csv]}}
      responses:
        "200":
          description: The CSV has a row for each request, and a last row with the JSON in base64
          content: {application/json: {schema: {$ref: "#/components/schemas/MonthlyReport"}}, text/csv: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/certificates:
    get:
      operationId: listCertificates
      tags: [authority]
      summary: The first certificate that was issued, and each later one with another conclusion
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200":
          description: Oldest first
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Certificate"}}
                  next: {type: "null"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/certificate:
    get:
      operationId: getCertificate
      tags: [authority]
      summary: The signed certificate
      security: [{token: [operator]}, {token: [auditor]}]
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - {name: format, in: query, schema: {type: string, enum: [json, html]}}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Certificate"}}, text/html: {}}
        "409": {$ref: "#/components/responses/Problem", description: "It is partial, or is a request that has not started"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}:
    get:
      operationId: getSubject
      tags: [authority]
      summary: A subject's generation
      security: [{token: [operator]}, {token: [auditor]}, {token: [writer]}]
      parameters: [{name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Subject"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}/reopen:
    post:
      operationId: reopen
      tags: [authority]
      summary: Make an erased subject live under a new generation
      security: [{token: [operator]}]
      parameters: [{name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: false
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                expected_generation: {type: integer, default: 2, description: The generation of the erasure to end}
                repeats_lost: {type: boolean, description: "While the stores are closed after a total loss, says that the subject was reopened before, so its erasure need not be complete"}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Subject"}}}}
        "409": {$ref: "#/components/responses/Problem", description: "Its erasure is not complete, or has another generation"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}/preview:
    get:
      operationId: preview
      tags: [authority]
      summary: "Rows per store, before erasing"
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/previews:
    post:
      operationId: previewBatch
      tags: [authority]
      summary: "Preview up to 1,000 subjects"
      security: [{token: [operator]}, {token: [auditor]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subjects]
              additionalProperties: false
              properties:
                subjects: {type: array, items: {$ref: "#/components/schemas/Id"}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Preview"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}/export:
    get:
      operationId: exportSubject
      tags: [authority]
      summary: "A subject's rows as JSON Lines; a failure part-way cuts the connection"
      security: [{token: [operator]}]
      parameters:
        - {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: without, in: query, description: Stores to leave out, schema: {type: array, items: {type: string}}}
        - {name: format, in: query, description: "html is a page for the subject to read, without the replicas' rows", schema: {type: string, enum: [jsonl, html]}}
      responses:
        "200": {description: Done, content: {application/x-ndjson: {}, text/html: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}/recheck:
    post:
      operationId: recheck
      tags: [authority]
      summary: Have every store count an erased subject again
      security: [{token: [operator]}]
      parameters:
        - {$ref: "#/components/parameters/CallKey"}
        - {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: wait_s, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [subject, erasure_id, clean, stores, written_off_disks]
                additionalProperties: false
                properties:
                  subject: {$ref: "#/components/schemas/Id"}
                  erasure_id: {type: string}
                  clean: {type: boolean}
                  stores: {type: object, additionalProperties: {$ref: "#/components/schemas/Recount"}}
                  written_off_disks: {type: array, items: {$ref: "#/components/schemas/WrittenOffDisk"}, description: "Nobody has counted these, even if it is clean"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/purge:
    get:
      operationId: listPurges
      tags: [authority]
      summary: How each store stands with the latest request to purge it
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: The stores in service that have ever been asked
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  next: {type: "null"}
                  items:
                    type: array
                    items:
                      type: object
                      required: [store, through, state, node, error]
                      additionalProperties: false
                      properties:
                        store: {type: string}
                        through: {type: string}
                        state: {type: string, enum: [purged, purging, unanswered, failing]}
                        node: {type: string, description: "The node that stands worst"}
                        error: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: purge
      tags: [authority]
      summary: Purge erased bytes now
      security: [{token: [operator]}]
      parameters: [{name: store, in: query, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "202":
          description: Asked
          content:
            application/json:
              schema:
                type: object
                required: [through]
                additionalProperties: false
                properties:
                  through: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/holds:
    post:
      operationId: placeHold
      tags: [authority]
      summary: Place a legal hold
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subject, reason]
              additionalProperties: false
              properties:
                subject: {$ref: "#/components/schemas/Id"}
                reason: {type: string}
                expires_at: {type: string, format: date-time}
                literal_ids: {type: boolean, description: "Hold an id that looks like an e-mail address even if no store has a row of it, which is otherwise a conflict"}
      responses:
        "201":
          description: In force
          content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}
        "409": {$ref: "#/components/responses/Problem", description: "The subject is erased, and has no kept rows that a hold could save"}
        "503": {$ref: "#/components/responses/Problem", description: "It may be in force, but is not confirmed, as while most store nodes are down"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listHolds
      tags: [authority]
      summary: "Legal holds, newest first"
      security: [{token: [operator]}, {token: [auditor]}]
      parameters:
        - {name: subject, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: state, in: query, schema: {type: string, enum: [active, all]}}
        - {name: unchecked, in: query, schema: {type: boolean}, description: "Answer even if the authority's disks may be old. The list can then lack holds"}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Hold"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/holds/counts:
    get:
      operationId: countHolds
      tags: [authority]
      summary: "How many holds and held requests are in force, and whether they await confirmation"
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/HoldCounts"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/holds/{id}:
    get:
      operationId: getHold
      tags: [authority]
      summary: One legal hold
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/holds/confirm:
    post:
      operationId: confirmHolds
      tags: [authority]
      summary: "After a recovery, say that the holds are right, so that erasures can go on"
      security: [{token: [operator]}]
      parameters: [{name: holds_only, in: query, schema: {type: boolean}, description: "After a total loss, keep the stores closed while the lost erasures are repeated"}, {name: despite_waiting, in: query, schema: {type: boolean}, description: "After holds_only, open the stores though requests wait, since none repeats a lost erasure"}, {name: without, in: query, schema: {type: string}, description: "Stand in for these witnesses, separated by commas; 409 unless it names every one that is missing"}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/HoldCounts"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/holds/{id}/lift:
    post:
      operationId: liftHold
      tags: [authority]
      summary: "Lift a hold; lifting the last starts a waiting erasure"
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Hold"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/me:
    get:
      operationId: me
      tags: [authority]
      summary: The caller's token
      security: [{token: [operator]}, {token: [auditor]}, {token: [writer]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [name, role, stores]
                additionalProperties: false
                properties:
                  name: {type: string}
                  role: {type: string, enum: [operator, auditor, writer]}
                  stores: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens:
    get:
      operationId: listTokens
      tags: [authority]
      summary: Named tokens
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Token"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createToken
      tags: [authority]
      summary: "Create a token, whose text is shown once"
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, role]
              additionalProperties: false
              properties:
                name: {type: string}
                role: {type: string, enum: [operator, auditor, writer]}
                stores: {type: array, items: {type: string}}
      responses:
        "201":
          description: Created
          content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}
        "409": {$ref: "#/components/responses/Problem", description: The name has been used}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}/approve:
    post:
      operationId: approveToken
      tags: [authority]
      summary: "Let an operator's token count as a person of its own"
      security: [{token: [operator]}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        "409": {$ref: "#/components/responses/Problem", description: "The caller is no second person"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/tokens/{name}/revoke:
    post:
      operationId: revokeToken
      tags: [authority]
      summary: Revoke a token
      security: [{token: [operator]}]
      parameters: [{name: name, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Token"}}}}
        "409": {$ref: "#/components/responses/Problem", description: It is the last operator}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores:
    get:
      operationId: listStores
      tags: [authority]
      summary: The registry
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Store"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: registerStore
      tags: [authority]
      summary: "Register a store, as \"cenotaph store add\" does"
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/StoreJoin"}}}
      responses:
        "201":
          description: Registered
          content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/shards:
    get:
      operationId: listShards
      tags: [authority]
      summary: Each shard's primary and copies
      description: A writer that is limited to some stores sees only those.
      security: [{token: [operator]}, {token: [auditor]}, {token: [writer]}]
      parameters: [{name: store, in: query, schema: {type: string}}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Shard"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes:
    get:
      operationId: listNodes
      tags: [authority]
      summary: The authority's nodes and those of the stores in service, and whether each is up
      description: A store node is down once no member of the authority has heard from it for 3 s.
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next, leaving_witnesses]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Node"}}
                  leaving_witnesses: {type: array, items: {type: string}, description: "Nodes that have left service, and count as witnesses until enough others have witnessed that. Keep them running."}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/authority/members:
    get:
      operationId: listAuthorityMembers
      tags: [authority]
      summary: The authority's nodes, with any that is joining, is leaving or was removed
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/AuthorityMembers"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: addAuthorityMember
      tags: [authority]
      summary: "Begin to add an authority node, as \"cenotaph authority add\" does"
      description: >-
        The node becomes a member once it runs and has caught up. Repeating the call changes nothing. It is a 409 while another
        change is under way, with seven members, or for a name that was used before.
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name, http, rpc, raft, token_sha256]
              additionalProperties: false
              properties:
                name: {type: string, description: Such as authority-3}
                http: {type: string, description: Its base URL}
                rpc: {type: string, description: Host and port}
                frames: {type: [string, "null"]}
                raft: {type: array, items: {type: string}, description: One address for each of the two Raft groups}
                token_sha256: {type: string}
      responses:
        "200":
          description: Begun
          content: {application/json: {schema: {$ref: "#/components/schemas/AuthorityMembers"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/authority/members/{node}/remove:
    post:
      operationId: removeAuthorityMember
      tags: [authority]
      summary: "Begin to remove an authority node, as \"cenotaph authority remove\" does"
      description: >-
        Repeating the call changes nothing. It is a 409 while another node is joining or leaving, with only three members, or if
        no majority of the remaining members serves.
      security: [{token: [operator]}]
      parameters: [{name: node, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200":
          description: Begun
          content: {application/json: {schema: {$ref: "#/components/schemas/AuthorityMembers"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/upgrade:
    get:
      operationId: getUpgrade
      tags: [authority]
      summary: The cluster's feature level, and each node's release
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: raiseFeatureLevel
      tags: [authority]
      summary: "Raise the feature level, as \"cenotaph upgrade\" does"
      description: >-
        It cannot be undone. A 409 names the nodes whose releases lack the level. Asking for the present level changes nothing.
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [level]
              additionalProperties: false
              properties:
                level: {type: integer}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Upgrade"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/copies:
    post:
      operationId: raiseCopies
      tags: [authority]
      summary: "Raise a store from one copy of each shard to three, as \"cenotaph store copies\" does"
      description: >-
        The body is that of POST /v1/stores, with "copies": 3 in the spec, and every node and its grant by number.
        The nodes that the store already has keep their addresses and tokens. Each new copy is audited, and joins the
        in-sync set once it has caught up. Repeating the call changes nothing; another layout or other tokens are a 409.
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/StoreJoin"}}}
      responses:
        "200":
          description: The store's shards
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Shard"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/pause:
    post:
      operationId: pauseStore
      tags: [authority]
      summary: Pause a store's sweeps
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/resume:
    post:
      operationId: resumeStore
      tags: [authority]
      summary: Resume a store's sweeps
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/retry:
    post:
      operationId: retryStore
      tags: [authority]
      summary: Retry a store's failing subjects now
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/limit:
    post:
      operationId: limitStore
      tags: [authority]
      summary: "Limit a store's sweeps; null lifts the limit"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows_per_s]
              additionalProperties: false
              properties:
                rows_per_s: {type: [integer, "null"]}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/lease:
    post:
      operationId: leaseStore
      tags: [authority]
      summary: "Let a built-in store ride out an outage of the authority; null ends its lease"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [seconds]
              additionalProperties: false
              properties:
                seconds: {type: [integer, "null"], minimum: 1, maximum: 60}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/retire:
    post:
      operationId: retireStore
      tags: [authority]
      summary: "Retire a store for good; this is no confirmation"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reason]
              additionalProperties: false
              properties:
                reason: {type: string}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/host:
    post:
      operationId: hostStore
      tags: [authority]
      summary: Register a store that the hubs serve, such as a service
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [kind, level]
              additionalProperties: false
              properties:
                kind: {type: string, description: "The name of the hubs' connector, such as service"}
                level: {type: string, enum: [fenced, sealed, counted, attested]}
                directory: {type: boolean, description: This fenced store tells which subjects have an identifier}
                check: {type: boolean, description: "Have a hub try its file first. A topic or a table that cannot be covered is then a 409"}
                needs: {type: array, items: {type: string}, description: The kinds of identifier that this attested store is given}
      responses:
        "201": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/level:
    post:
      operationId: raiseStoreLevel
      tags: [authority]
      summary: Raise a service's level, and have it confirm every erasure again
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [level]
              additionalProperties: false
              properties:
                level: {type: string, enum: [fenced, sealed, counted, attested]}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/fence:
    post:
      operationId: setStoreFence
      tags: [authority]
      summary: Choose whether a fenced service asks the gate, or goes by its own guards
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [fence]
              additionalProperties: false
              properties:
                fence: {type: string, enum: [local, gate]}
      responses:
        "200": {description: Ordered, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/attest:
    post:
      operationId: attest
      tags: [authority]
      summary: Record a store owner's word that an erasure is finished there
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [store, reference]
              additionalProperties: false
              properties:
                store: {type: string}
                reference: {type: string, maxLength: 200}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object, required: [store, reference], properties: {store: {type: string}, reference: {type: string}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/resolve:
    post:
      operationId: resolve
      tags: [authority]
      summary: Ask the directory which subjects have an identifier, which enters no log
      security: [{token: [operator]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [kind, value]
              additionalProperties: false
              properties:
                kind: {type: string, description: Such as email}
                value: {type: string, maxLength: 1024}
      responses:
        "200": {description: Done, content: {application/json: {schema: {type: object, required: [subjects], properties: {subjects: {type: array, items: {$ref: "#/components/schemas/Id"}}}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/move:
    post:
      operationId: moveStore
      tags: [authority]
      summary: Choose the hub that sweeps a service while that hub is up
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [hub]
              additionalProperties: false
              properties:
                hub: {type: string}
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Store"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/erasures/{id}/reopened-rows:
    post:
      operationId: declareReopenedRows
      tags: [authority]
      summary: Say whether a service's rows of a subject that was reopened before it joined are old or new
      security: [{token: [operator]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [store, rows, reason]
              additionalProperties: false
              properties:
                store: {type: string}
                rows: {type: string, enum: [old, new], description: Old rows are deleted}
                reason: {type: string, description: It goes in the audit log}
      responses:
        "202": {description: Done, content: {application/json: {schema: {type: object}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/screen:
    post:
      operationId: screen
      tags: [hub]
      summary: Name those of a Kafka store's subjects that are not at generation 1. Take a write that differs to the gate
      security: [{token: [writer]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subjects]
              additionalProperties: false
              properties:
                subjects: {type: string, description: "1 to 10,000 ids, with a space between them"}
      responses:
        "200":
          description: Behind a barrier, as at the gate. An even generation is erased
          content:
            application/json:
              schema:
                type: object
                required: [subjects, fenced, stamp, closed]
                additionalProperties: false
                properties:
                  subjects: {type: integer}
                  fenced: {type: array, items: {type: object, required: [index, generation], properties: {index: {type: integer}, generation: {type: integer}}}}
                  stamp: {type: integer}
                  closed: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/uploads:
    post:
      operationId: signUpload
      tags: [hub]
      summary: Get a URL that stores one object in a bucket. A refusal is 409, with the gate's reason
      security: [{token: [writer]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subject, name]
              additionalProperties: false
              properties:
                subject: {type: string}
                generation: {type: integer, minimum: 0}
                name: {type: string}
      responses:
        "200":
          description: PUT the bytes to the URL with these headers, within 15 minutes. Ask again if that gets 404, 409 or 412.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [url, headers]
                properties:
                  url: {type: string}
                  headers: {type: object, additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/downloads:
    post:
      operationId: signDownload
      tags: [hub]
      summary: Get a URL that reads one object of a bucket. An erased subject has none, which is 404
      security: [{token: [writer]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subject, name]
              additionalProperties: false
              properties:
                subject: {type: string}
                name: {type: string}
      responses:
        "200":
          description: The URL lasts a minute.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [url, generation]
                properties:
                  url: {type: string}
                  generation: {type: integer, minimum: 0}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/objects/{file}:
    get:
      operationId: downloadObject
      tags: [hub]
      summary: Read an object by the URL that downloads gave. It is 404 once the subject is erased or the object has changed
      security: []
      parameters:
        - {name: store, in: path, required: true, schema: {type: string}}
        - {name: file, in: path, required: true, schema: {type: string}}
        - {name: link, in: query, required: true, schema: {type: string}}
        - {name: Range, in: header, schema: {type: string}}
      responses:
        "200":
          description: The object, with the type that it was stored with
          content: {"*/*": {}}
        "206":
          description: The range that was asked for
          content: {"*/*": {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/lists:
    post:
      operationId: listObjects
      tags: [hub]
      summary: List a subject's objects in a bucket
      security: [{token: [writer]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subject]
              additionalProperties: false
              properties:
                subject: {type: string}
                cursor: {type: string}
      responses:
        "200":
          description: One page, which can be empty before the last.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [names, next, generation]
                properties:
                  names: {type: array, items: {type: string}}
                  next: {type: [string, "null"]}
                  generation: {type: integer, minimum: 0}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/deletes:
    post:
      operationId: deleteObject
      tags: [hub]
      summary: Delete every version of one object in a bucket. A refusal is 409, with the gate's reason
      security: [{token: [writer]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [subject, name]
              additionalProperties: false
              properties:
                subject: {type: string}
                generation: {type: integer, minimum: 0}
                name: {type: string}
      responses:
        "200":
          description: The object is gone.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/vouch:
    post:
      operationId: vouch
      tags: [hub]
      summary: Tell a service with a local fence whether its database has every acknowledged fence
      security: [{token: [writer]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [epoch, guarded]
              additionalProperties: false
              properties:
                epoch: {type: integer, minimum: 0}
                guarded: {type: integer, minimum: 0}
                needs: {type: [integer, "null"], description: "From an earlier answer, if the database's server and epoch are the same"}
      responses:
        "200":
          description: The answer
          content:
            application/json:
              schema:
                type: object
                required: [vouched, needs]
                properties:
                  vouched: {type: boolean}
                  needs: {type: [integer, "null"]}
                  server: {type: [string, "null"], description: "The only database server that may be trusted, if the hubs know its name"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/gate:
    post:
      operationId: passGate
      tags: [hub]
      summary: Judge a service's writes and reads. Any status but 200 means refuse, and no answer may be cached
      security: [{token: [writer]}]
      parameters:
        - {name: store, in: path, required: true, schema: {type: string}}
        - name: undated
          in: query
          description: "The caller deletes no undated rows, or has found some and wants its refusal on record"
          schema: {type: string, enum: [spared, found]}
        - {name: unanswered, in: query, description: "The caller refused these writes because no hub answered, and wants that on record", schema: {type: boolean}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Up to 10,000 writes and reads together
              additionalProperties: false
              properties:
                writes:
                  type: array
                  items:
                    type: object
                    required: [subject]
                    additionalProperties: false
                    properties:
                      subject: {type: string}
                      generation: {type: integer, minimum: 0}
                      id: {type: string, maxLength: 64, description: "Only with `unanswered`: a unique name for the refusal, which is then audited once however often it is sent"}
                reads: {type: array, items: {type: string}}
      responses:
        "200":
          description: The verdicts, in the order of the request. Each refusal is on record.
          content:
            application/json:
              schema:
                type: object
                required: [writes, reads]
                additionalProperties: false
                properties:
                  stamp: {type: integer, description: "For a store that works in the background: the authority's time before the verdicts, in ms"}
                  closed: {type: string, description: "For such a store: the fences whose late writes the hub has seen refused"}
                  writes:
                    type: array
                    items:
                      type: object
                      required: [accepted, reason, expected_generation]
                      additionalProperties: false
                      properties:
                        accepted: {type: boolean}
                        reason: {enum: [null, erased, stale_generation, future_generation, missing_generation, unverified, audit_pending]}
                        expected_generation: {type: integer}
                        undated: {type: boolean, description: Rows under a lower guard must not be deleted}
                  reads:
                    type: array
                    items:
                      type: object
                      required: [generation, erased]
                      additionalProperties: false
                      properties:
                        generation: {type: integer}
                        erased: {type: boolean}
                        undated: {type: boolean, description: Rows under a lower guard must fail the read}
        default: {$ref: "#/components/responses/Problem"}
  /v1/moves:
    get:
      operationId: listMoves
      tags: [authority]
      summary: The moves of copies that have not ended
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: store, in: query, schema: {type: string}}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Moves"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/splits:
    get:
      operationId: listSplits
      tags: [authority]
      summary: The stores that are being split
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Splits"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/split:
    post:
      operationId: splitStore
      tags: [authority]
      summary: "Double the shards of a built-in store and its replicas; repeating the call changes nothing"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                preview: {type: boolean, description: "Only say what would be done"}
                from_shards: {type: integer, minimum: 1, description: "How many shards it has before the split. Only a preview may leave this out."}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/SplitPlan"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/abandon-split:
    post:
      operationId: abandonSplit
      tags: [authority]
      summary: "Stop a split that is still preparing; a later one is a 409"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Splits"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/nodes:
    post:
      operationId: addNode
      tags: [authority]
      summary: "Add a node with no copies to a built-in store; repeating the call changes nothing"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                node: {type: object, description: "As in cluster.json"}
                token_sha256: {type: string}
                zone: {type: string, description: "Of the node's host, if the hosts have zones"}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {type: object, required: [node], properties: {node: {type: string}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}/drain:
    post:
      operationId: drainNode
      tags: [authority]
      summary: "Move a store node's copies away, and then remove it; a 409 if one has nowhere to go"
      security: [{token: [operator]}]
      parameters: [{name: node, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                preview: {type: boolean, description: "Gives the plan, and orders nothing"}
                to: {type: string, description: "The one node that may take the copies"}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/MovePlan"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/rebalance:
    post:
      operationId: rebalanceStore
      tags: [authority]
      summary: "Even out a store's copies, or its primaries once no copy is left to move"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                preview: {type: boolean, description: "Gives the plan, and orders nothing"}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/MovePlan"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/abandon-moves:
    post:
      operationId: abandonMoves
      tags: [authority]
      summary: "Stop a store's drains and moves"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Moves"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/stores/{store}/rebuild-after:
    post:
      operationId: setRebuildAfter
      tags: [authority]
      summary: "Set how long a node may be down before its copies are rebuilt elsewhere"
      security: [{token: [operator]}]
      parameters: [{name: store, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                seconds: {type: integer, minimum: 0, maximum: 2592000, description: "0 for never"}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {type: object, required: [seconds], properties: {seconds: {type: integer}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}/write-off:
    post:
      operationId: writeOffNode
      tags: [authority]
      summary: "Stop waiting for a store node's copies; this is no confirmation, and is refused for a shard's last copy"
      security: [{token: [operator]}]
      parameters: [{name: node, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reason]
              additionalProperties: false
              properties:
                reason: {type: string}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [node, written_off_disks]
                additionalProperties: false
                properties:
                  node: {type: string}
                  written_off_disks: {type: array, items: {$ref: "#/components/schemas/WrittenOffDisk"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/nodes/{node}/destroyed:
    post:
      operationId: recordDestroyedDisk
      tags: [authority]
      summary: "Record your word that a written-off disk was destroyed"
      security: [{token: [operator]}]
      parameters: [{name: node, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/CallKey"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reason]
              additionalProperties: false
              properties:
                reason: {type: string}
                disk_id: {type: string, description: "Needed if several of the node's disks were written off"}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [node, written_off_disks]
                additionalProperties: false
                properties:
                  node: {type: string}
                  written_off_disks: {type: array, items: {$ref: "#/components/schemas/WrittenOffDisk"}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/health:
    get:
      operationId: getHealth
      tags: [authority]
      summary: "What is wrong now, and the state of each node and shard. It is this node's own view, so it answers without a majority too."
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200": {description: Done, content: {application/json: {schema: {$ref: "#/components/schemas/Health"}}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/alerts:
    get:
      operationId: listAlerts
      tags: [authority]
      summary: Open alerts
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Alert"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/archive:
    get:
      operationId: showArchive
      tags: [authority]
      summary: How this node's archive stands. Every field is null if it has none.
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [folder, lag_ms, problem]
                additionalProperties: false
                properties:
                  folder: {type: [string, "null"]}
                  lag_ms: {type: [integer, "null"], description: "How long ago it last had every committed change, or else since the node started."}
                  problem: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/webhooks:
    get:
      operationId: listWebhooks
      tags: [authority]
      summary: Configured webhooks and their backlogs
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Webhook"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit:
    get:
      operationId: searchAudit
      tags: [authority]
      summary: Search the audit trail
      security: [{token: [operator]}, {token: [auditor]}]
      parameters:
        - {name: subject, in: query, schema: {$ref: "#/components/schemas/Id"}}
        - {name: store, in: query, schema: {type: string}}
        - {name: type, in: query, schema: {type: string}}
        - {name: refused_by, in: query, description: "With a subject, only the refusals that its erasure of this generation caused", schema: {type: integer}}
        - {name: since, in: query, schema: {type: string, format: date-time}}
        - {name: until, in: query, schema: {type: string, format: date-time}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/AuditEvent"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit/export:
    get:
      operationId: exportAudit
      tags: [authority]
      summary: The audit trail with its signed checkpoints
      security: [{token: [operator]}, {token: [auditor]}]
      parameters: [{name: after, in: query, schema: {type: integer}}]
      responses:
        "200": {description: Done, content: {application/x-ndjson: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/audit/checkpoint:
    get:
      operationId: getCheckpoint
      tags: [authority]
      summary: A signed checkpoint of the whole trail
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/Checkpoint"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/public-key:
    get:
      operationId: getPublicKey
      tags: [authority]
      summary: "The keys that check signatures, newest first"
      security: [{token: [operator]}, {token: [auditor]}]
      parameters:
        - name: digest
          in: query
          description: Lists only this document, if a replaced key issued it
          schema: {type: string}
      responses:
        "200": {description: Done, content: {application/x-pem-file: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/public-key/rotate:
    post:
      operationId: rotateKey
      tags: [authority]
      summary: Sign with a new key from now on
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/CallKey"}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [key_id]
                additionalProperties: false
                properties:
                  key_id: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cluster:
    get:
      operationId: getCluster
      tags: [authority]
      summary: "This node's own view; leader is set only while it leads"
      security: [{token: [operator]}, {token: [auditor]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [node, caught_up, leader, not_serving]
                additionalProperties: false
                properties:
                  node: {type: string}
                  caught_up: {type: boolean}
                  leader: {type: [string, "null"]}
                  not_serving: {type: [string, "null"], description: "Why it serves nothing: its disks are old, or the store nodes have yet to vouch for them"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/csv/read:
    post:
      operationId: readCsv
      tags: [authority]
      summary: "Find the subjects in a file, erasing nothing"
      security: [{token: [operator]}]
      parameters:
        - {name: column, in: query, description: "The heading of the ids; subject by default", schema: {type: string}}
        - {name: multiline_cells, in: query, description: "Take lines inside a cell's quotes as that cell's, even if they could be rows", schema: {type: boolean}}
        - {name: where, in: query, description: "Take only the rows with these values, each as COLUMN=VALUE. A column that is named twice may have either, and * is any value", schema: {type: array, items: {type: string}}}
        - {name: confirm, in: query, description: "Says yes to the questions of an earlier reading, with its confirmation", schema: {type: string}}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [entries, notes, flaws, flaw_count, confirmation]
                additionalProperties: false
                properties:
                  entries: {type: array, items: {$ref: "#/components/schemas/FileEntry"}}
                  notes: {type: array, items: {$ref: "#/components/schemas/FileRemark"}}
                  flaws: {type: array, items: {$ref: "#/components/schemas/FileRemark"}}
                  flaw_count: {type: integer}
                  confirmation: {type: [string, "null"], description: "If the only flaws are questions for the operator, the value of confirm that says yes to them"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/csv/write:
    post:
      operationId: writeCsv
      tags: [authority]
      summary: Write CSV that cannot run as a formula
      security: [{token: [operator]}, {token: [auditor]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [columns, rows]
              additionalProperties: false
              properties:
                columns: {type: array, items: {type: string}}
                rows: {type: array, items: {type: array, items: {type: string}}}
      responses:
        "200": {description: Done, content: {text/csv: {}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}/rows/{key}:
    put:
      operationId: putRow
      tags: [store]
      summary: "Write a row, or enqueue a job"
      security: [{token: [writer]}]
      parameters:
        - {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: Cenotaph-Generation, in: header, schema: {type: integer}}
        - name: Idempotency-Key
          in: header
          description: "Makes a retry safe. A write with the same subject, generation and idempotency key as one of the last two minutes, or of the shard's last 250,000 that had one, passes the gate, gets 200, and is not stored again. If its row or value differs, it gets 400. Begin the key with the time of its first sending, as in at=1799496000000;order-17, since a shard that has forgotten any key answers 400 to a new one with no date. A shard with no room for a new key answers 429."
          schema: {type: string, pattern: "^[ -~]{1,128}$"}
      requestBody: {required: true, content: {application/octet-stream: {}}}
      responses:
        "200":
          description: Durable
          content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}
        "405": {$ref: "#/components/responses/Problem", description: This is a replica}
        "409": {$ref: "#/components/responses/Problem", description: "Refused and audited; reason says why"}
        "413": {$ref: "#/components/responses/Problem", description: The value is too large}
        "421": {$ref: "#/components/responses/Problem", description: "Not stored. This node is not the shard's primary, has lost its log or is stopping"}
        "429": {$ref: "#/components/responses/Problem", description: Overloaded}
        "503":
          $ref: "#/components/responses/Problem"
          description: "Refused as unverified or audit_pending; retry"
        "504": {$ref: "#/components/responses/Problem", description: "It may be stored. The node stopped, or ceased to be the primary, meanwhile"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteRow
      tags: [store]
      summary: Delete a row
      security: [{token: [writer]}]
      parameters:
        - {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: Cenotaph-Generation, in: header, schema: {type: integer}}
        - name: Idempotency-Key
          in: header
          description: "As for a write. A repeated delete spares the rows written since the first."
          schema: {type: string, pattern: "^[ -~]{1,128}$"}
      responses:
        "200":
          description: Durable
          content: {application/json: {schema: {$ref: "#/components/schemas/Written"}}}
        "405": {$ref: "#/components/responses/Problem", description: This is a replica}
        "409": {$ref: "#/components/responses/Problem", description: "Refused and audited; reason says why"}
        "421": {$ref: "#/components/responses/Problem", description: "Not stored. This node is not the shard's primary, has lost its log or is stopping"}
        "429": {$ref: "#/components/responses/Problem", description: Overloaded}
        "503":
          $ref: "#/components/responses/Problem"
          description: "Refused as unverified or audit_pending; retry"
        "504": {$ref: "#/components/responses/Problem", description: "It may be stored. The node stopped, or ceased to be the primary, meanwhile"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getRow
      tags: [store]
      summary: A row's value
      security: [{token: [writer]}]
      parameters:
        - {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: key, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
      responses:
        "200": {description: Done, content: {application/octet-stream: {}}}
        "404": {$ref: "#/components/responses/Problem", description: There is none}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}/rows:
    get:
      operationId: listRows
      tags: [store]
      summary: "A subject's rows; none once an erasure is acknowledged"
      security: [{token: [writer]}]
      parameters:
        - {name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/RowOrJob"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/subjects/{subject}/count:
    get:
      operationId: countRows
      tags: [store]
      summary: "Rows of any generation, beneath the read filter"
      security: [{token: [operator]}, {token: [auditor]}, {token: [writer]}]
      parameters: [{name: subject, in: path, required: true, schema: {$ref: "#/components/schemas/Id"}}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [rows]
                additionalProperties: false
                properties:
                  rows: {type: integer}
        "503": {$ref: "#/components/responses/Problem", description: Quarantined}
        default: {$ref: "#/components/responses/Problem"}
  /v1/rows:
    get:
      operationId: scanRows
      tags: [store]
      summary: All subjects' rows in one shard
      security: [{token: [writer]}]
      parameters:
        - {$ref: "#/components/parameters/Shard"}
        - {$ref: "#/components/parameters/Modulus"}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/RowOrJob"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/search:
    get:
      operationId: searchRows
      tags: [store]
      summary: "Matches, on a search store"
      security: [{token: [writer]}]
      parameters:
        - {$ref: "#/components/parameters/Shard"}
        - {$ref: "#/components/parameters/Modulus"}
        - {name: q, in: query, schema: {type: string}}
        - {name: limit, in: query, description: "The matches in all pages together", schema: {type: integer}}
        - {name: cursor, in: query, description: "The last page's next, if the matches' values did not fit in it", schema: {type: string}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Row"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/writes:
    post:
      operationId: writeRows
      tags: [store]
      summary: Write or delete up to 10,000 rows
      description: "Each write is judged by itself, and those that are accepted apply in the order given. The body may have 4 MiB. A malformed body gets 400, and none of it is stored."
      security: [{token: [writer]}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [writes]
              additionalProperties: false
              properties:
                writes:
                  type: array
                  minItems: 1
                  maxItems: 10000
                  items:
                    type: object
                    required: [subject, generation, key]
                    additionalProperties: false
                    properties:
                      subject: {$ref: "#/components/schemas/Id"}
                      generation: {type: integer}
                      key: {$ref: "#/components/schemas/Id"}
                      value: {type: string, description: In base64}
                      delete: {type: boolean, description: "True in place of a value, to delete the row"}
                      idempotency_key: {type: string, description: As the header of a single write}
      responses:
        "200":
          description: Every write is durable
          content: {application/json: {schema: {$ref: "#/components/schemas/WrittenBatch"}}}
        "207":
          description: "The writes in failures were not accepted, and the others are durable"
          content: {application/json: {schema: {$ref: "#/components/schemas/WrittenBatch"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/take:
    post:
      operationId: takeJobs
      tags: [store]
      summary: Take jobs from a queue
      security: [{token: [writer]}]
      parameters: [{$ref: "#/components/parameters/Shard"}, {$ref: "#/components/parameters/Modulus"}]
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                max: {type: integer}
                visibility_s: {type: number}
                wait_s: {type: number}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Job"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/{id}/ack:
    post:
      operationId: ackJob
      tags: [store]
      summary: "Acknowledge a job, even one that was swept; 404 if this shard never handed out the id"
      security: [{token: [writer]}]
      parameters: [{name: id, in: path, required: true, schema: {type: string}}, {$ref: "#/components/parameters/Shard"}, {$ref: "#/components/parameters/Modulus"}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [id]
                additionalProperties: false
                properties:
                  id: {type: string}
        default: {$ref: "#/components/responses/Problem"}
  /v1/jobs/dead:
    get:
      operationId: listDeadLetters
      tags: [store]
      summary: Dead letters
      security: [{token: [writer]}]
      parameters:
        - {$ref: "#/components/parameters/Shard"}
        - {$ref: "#/components/parameters/Modulus"}
        - {name: cursor, in: query, schema: {type: string}}
        - {name: limit, in: query, schema: {type: integer}}
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/Job"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: getStatus
      tags: [store]
      summary: "Why the node does not serve, and its log offsets"
      security: [{token: [operator]}, {token: [auditor]}, {token: [writer]}]
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/StoreStatus"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/scrub:
    post:
      operationId: scrub
      tags: [store]
      summary: Rid the node's backups of erased rows
      security: [{token: [operator]}]
      responses:
        "200":
          description: Done
          content:
            application/json:
              schema:
                type: object
                required: [items, next]
                additionalProperties: false
                properties:
                  items: {type: array, items: {$ref: "#/components/schemas/StoreBackup"}}
                  next: {type: [string, "null"]}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accept-loss:
    post:
      operationId: acceptLoss
      tags: [store]
      summary: "Repair a primary from the best surviving copy, or have a replica give up rows that its primary lacks"
      security: [{token: [operator]}]
      parameters: [{$ref: "#/components/parameters/Shard"}]
      requestBody:
        required: false
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                from: {type: [string, "null"], description: "The node whose copy to keep, if not the one that goes furthest"}
                without: {type: array, items: {type: string}, description: Replicas' nodes not to wait for}
      responses:
        "200":
          description: Done
          content: {application/json: {schema: {$ref: "#/components/schemas/StoreStatus"}}}
        "409": {$ref: "#/components/responses/Problem", description: "The node has lost nothing, or a better copy may exist. Nothing has changed"}
        default: {$ref: "#/components/responses/Problem"}
components:
  parameters:
    Prefer:
      name: Prefer
      in: header
      description: "With respond-async, a service with a local fence that is away gives a 202 that is not an acknowledgement, in place of a 503"
      schema: {type: string}
    CallKey:
      name: Idempotency-Key
      in: header
      description: "The same in every sending of one request, to any authority node. The request then takes effect at most once, and each sending gets the first one's outcome. With another request or token it names another call."
      schema: {type: string, pattern: "^[!-~]{1,128}$"}
    Shard:
      name: shard
      in: query
      description: "In a store with several shards that has three copies, or has been split or given nodes, a listing or search needs it. Without it, take and ack use every shard that the node leads, and accept-loss every copy that waits for it"
      schema: {type: integer, minimum: 0}
    Modulus:
      name: modulus
      in: query
      description: "The shard's, as the shard table gives it; any other is a 421. Once the store has been split, a listing or search needs it"
      schema: {type: integer, minimum: 1}
  securitySchemes: {token: {type: http, scheme: bearer}}
  responses:
    Problem:
      description: "RFC 9457 problem details: 400 for bad input, 401 without a token, 403 for the wrong role, 421 from a node that is not the shard's primary, 429 under overload, 503 if unconfirmed or if the node is stopping. The reason of an authority node's 503 is no_majority while it waits for a leader or a majority, and unconfirmed if the change is in force but lacks its witnesses"
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Problem:
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        reason: {type: string}
        primary: {type: string, description: "With 421, the HTTP address of the shard's primary if the node knows it"}
        expected_generation: {type: [integer, "null"]}
        observed_generation: {type: [integer, "null"]}
        now_ms: {type: integer, description: "With 400 for a dated idempotency key that is too old, the node's time of day"}
        id: {type: string}
        request: {$ref: "#/components/schemas/Erasure"}
        pending_stores: {type: array, items: {type: string}}
        pending_nodes: {type: array, items: {type: string}}
        store: {type: string}
        indexes: {type: array, items: {type: integer}, description: "The places in the call's subjects, from 0, of the ids that are refused"}
    Subject:
      type: object
      required: [subject, generation, erased]
      additionalProperties: false
      properties:
        subject: {$ref: "#/components/schemas/Id"}
        generation: {type: integer}
        erased: {type: boolean}
    Erasure:
      type: object
      required: [id, subject, generation, state, pending_stores, weaker_stores, stores, requested_by, requested_at, ticket, due_at, at_risk, late, request_id, batch, holds, cancelled_by, cancelled_at, first_answered_at, first_completed_at, unconfirmed_stores, nothing_found, reopened_at, reopened_by, retained, pending_nodes, awaited_stores, written_off_disks, repeated, other_request_ids]
      additionalProperties: false
      properties:
        id: {type: string}
        subject: {$ref: "#/components/schemas/Id"}
        generation: {type: [integer, "null"]}
        state: {type: string, enum: [partial, settled, complete, held, waiting, cancelled]}
        awaited_stores: {type: array, items: {type: string}, description: "Services with a local fence that lack its guard. It is acknowledged once there is none."}
        weaker_stores: {type: array, items: {type: string}, description: "Sealed, counted and attested stores that have confirmed. With any, the erasure is at best settled."}
        pending_stores: {type: array, items: {type: string}}
        pending_nodes: {type: array, items: {type: string}, description: "The nodes whose copies have not confirmed"}
        stores: {type: object, additionalProperties: {$ref: "#/components/schemas/Progress"}}
        requested_by: {type: string}
        requested_at: {type: [string, "null"], format: date-time}
        ticket: {type: [string, "null"]}
        due_at: {type: [string, "null"], format: date-time}
        at_risk: {type: boolean}
        late: {type: boolean, description: "The last store confirmed after the due date. Kept rows do not count."}
        request_id: {type: [string, "null"]}
        batch: {oneOf: [{$ref: "#/components/schemas/Batch"}, {type: "null"}]}
        holds: {type: array, items: {$ref: "#/components/schemas/Hold"}}
        cancelled_by: {type: [string, "null"]}
        cancelled_at: {type: [string, "null"], format: date-time}
        first_answered_at: {type: [string, "null"], format: date-time, description: "When it was first complete or settled. Later partial states do not change it."}
        first_completed_at: {type: [string, "null"], format: date-time, description: "It stays when a lapse or a new store makes the erasure partial again"}
        unconfirmed_stores: {type: array, items: {type: string}, description: "Retired without confirming, before or after the request, and so never checked"}
        nothing_found: {type: boolean, description: "It is complete, and no store that was checked held a row; false if a count may have been lost, or rows may have gone with a disk or an accepted loss"}
        reopened_at: {type: [string, "null"], format: date-time}
        reopened_by: {type: [string, "null"]}
        retained: {type: array, items: {$ref: "#/components/schemas/Retained"}, description: "Rows kept by rule; the erasure is at best settled until they have gone"}
        written_off_disks: {type: array, items: {$ref: "#/components/schemas/WrittenOffDisk"}, description: "Those that had not purged this erasure, which may still hold data"}
        other_request_ids: {type: array, items: {type: string}, description: "For a request with no tombstone: the other requests that wait to erase the subject"}
        repeated: {type: boolean, description: "For a request with no tombstone: another call asked for the subject while it waited, and is cancelled with it"}
    Move:
      type: object
      required: [store, shard, from, to, state, abandoned]
      additionalProperties: false
      properties:
        store: {type: string}
        shard: {type: integer}
        from: {type: string}
        to: {type: string}
        state: {type: string, enum: [planned, waiting, copying, shedding]}
        abandoned: {type: boolean, description: "It has been turned round, so \"from\" is the copy that was new"}
    Moves:
      type: object
      required: [items, next]
      additionalProperties: false
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Move"}}
        next: {type: [string, "null"]}
    Splits:
      type: object
      required: [items, next]
      additionalProperties: false
      properties:
        items:
          type: array
          items:
            type: object
            required: [store, from_shards, to_shards, state]
            additionalProperties: false
            properties:
              store: {type: string}
              from_shards: {type: integer}
              to_shards: {type: integer}
              state: {type: string, enum: [preparing, cutting, cleaning]}
        next: {type: [string, "null"]}
    SplitPlan:
      type: object
      required: [store, from_shards, to_shards, replicas]
      additionalProperties: false
      properties:
        store: {type: string}
        from_shards: {type: integer}
        to_shards: {type: integer}
        replicas: {type: array, items: {type: string}}
    MovePlan:
      type: object
      required: [store, moves, hand_overs]
      additionalProperties: false
      properties:
        store: {type: string}
        moves: {type: array, items: {$ref: "#/components/schemas/Move"}}
        hand_overs:
          type: array
          items:
            type: object
            required: [shard, from, to]
            additionalProperties: false
            properties: {shard: {type: integer}, from: {type: string}, to: {type: string}}
    WrittenOffDisk:
      description: One shard's copy on a disk that nothing waits for. This is never a confirmation.
      type: object
      required: [store, node, shard, disk_id, at, by, reason, wiped_at]
      additionalProperties: false
      properties:
        store: {type: string}
        node: {type: string}
        shard: {type: integer}
        disk_id: {type: [string, "null"], description: "In hexadecimal; null if the node never gave one"}
        at: {type: string, format: date-time}
        by: {type: string, description: "The operator's token, or the node if it started on another disk"}
        reason: {type: string}
        wiped_at: {type: [string, "null"], format: date-time, description: "When the node said that it had wiped the disk"}
        destroyed:
          type: [object, "null"]
          description: "An operator's word, which nothing checks"
          required: [at, by, reason]
          additionalProperties: false
          properties:
            at: {type: string, format: date-time}
            by: {type: string}
            reason: {type: string}
    Progress:
      type: object
      required: [rows_removed, count_exact, attempts, last_error, retry_at, verified_at, purged_at, lapses, retired, rows_kept, stored_as, level, waiting, not_checked, reference, attested_by]
      additionalProperties: false
      properties:
        rows_removed: {type: integer, description: "The largest count of any one copy"}
        count_exact: {type: boolean, description: "False while pending, and whenever rows_removed is only a lower bound"}
        attempts: {type: integer}
        last_error: {type: [string, "null"]}
        retry_at: {type: [string, "null"], format: date-time}
        verified_at: {type: [string, "null"], format: date-time}
        purged_at: {type: [string, "null"], format: date-time}
        lapses: {type: integer}
        retired: {type: boolean}
        rows_kept: {type: integer, description: "While there are any, verified_at is null"}
        stored_as: {type: array, items: {type: string}, description: "Other spellings of the id that have rows here, and hold the erasure up"}
        level: {type: string, enum: [fenced, sealed, counted, attested], description: "Below fenced, verified_at is when the store gave its weaker evidence"}
        waiting: {type: boolean, description: "The store is at work, and is asked again at retry_at"}
        waiting_for: {type: string, description: Why a store that works in the background has yet to confirm}
        not_checked: {type: boolean, description: "The store was not asked, because the subject was reopened or had no identifier to ask by"}
        reference: {type: [string, "null"], description: An attestation's}
        attested_by: {type: [string, "null"], description: Null if the store gave the reference itself}
    ErasureSummary:
      type: object
      required: [id, subject, generation, state, pending_stores, weaker_stores, requested_by, requested_at, ticket, due_at, at_risk, late, hold_reasons, batch_id, unconfirmed_stores, nothing_found, reopened_at, retained, written_off_disks]
      additionalProperties: false
      properties:
        id: {type: string}
        subject: {$ref: "#/components/schemas/Id"}
        generation: {type: [integer, "null"]}
        state: {type: string, enum: [partial, settled, complete, held, waiting, cancelled]}
        weaker_stores: {type: array, items: {type: string}, description: "Sealed, counted and attested stores that have confirmed. With any, the erasure is at best settled."}
        pending_stores: {type: array, items: {type: string}}
        requested_by: {type: string}
        requested_at: {type: [string, "null"], format: date-time}
        ticket: {type: [string, "null"]}
        due_at: {type: [string, "null"], format: date-time}
        at_risk: {type: boolean}
        late: {type: boolean, description: "The last store confirmed after the due date. Kept rows do not count."}
        batch_id: {type: [string, "null"], description: "For a request that has no tombstone"}
        hold_reasons: {type: array, items: {type: string}}
        awaits_guards: {type: boolean, description: "Only if true: a service with a local fence lacks its guard, so it is not acknowledged"}
        unconfirmed_stores: {type: array, items: {type: string}, description: "Retired without confirming, before or after the request, and so never checked"}
        nothing_found: {type: boolean, description: "It is complete, and no store that was checked held a row; false if a count may have been lost, or rows may have gone with a disk or an accepted loss"}
        reopened_at: {type: [string, "null"], format: date-time}
        retained: {type: array, items: {$ref: "#/components/schemas/Retained"}, description: "Rows kept by rule; the erasure is at best settled until they have gone"}
        written_off_disks: {type: array, items: {$ref: "#/components/schemas/WrittenOffDisk"}, description: "Those that had not purged this erasure, which may still hold data"}
    NewDueDate:
      type: object
      required: [due_at, reason]
      additionalProperties: false
      properties:
        due_at: {type: string, format: date-time}
        reason: {type: string}
    Policy:
      type: object
      required: [grace_s, approve_above, lacks_second_operator, proposal, lone_operators]
      additionalProperties: false
      properties:
        grace_s: {type: integer, description: "0 for none"}
        approve_above: {type: [integer, "null"], description: "Subjects that one person may ask for in an hour without an approval"}
        lacks_second_operator: {type: boolean, description: "The next operator's token to be created will count as the second person"}
        proposal: {oneOf: [{$ref: "#/components/schemas/PolicyProposal"}, {type: "null"}]}
        lone_operators: {type: array, items: {type: string}, description: "Those whom a revocation has left with nobody else to cancel their requests, which therefore need an approval"}
    PolicyProposal:
      type: object
      required: [id, grace_s, approve_above, proposed_by, proposed_at]
      additionalProperties: false
      properties:
        id: {type: string}
        grace_s: {type: integer}
        approve_above: {type: [integer, "null"]}
        proposed_by: {type: string}
        proposed_at: {type: [string, "null"], format: date-time}
    PolicyChange:
      type: object
      additionalProperties: false
      properties:
        grace_s: {type: integer}
        approve_above: {type: integer}
        no_approval: {type: boolean, description: "Ends the limit"}
    Batch:
      type: object
      required: [id, state, requested_by, requested_at, ticket, subjects, waiting, held, cancelled, erased, repeats, growing, starts_at, approved_by, approved_at, cancelled_by, cancelled_at, moved, also_held, shared]
      additionalProperties: false
      properties:
        id: {type: string}
        state: {type: string, enum: [needs_approval, waiting, started, cancelled]}
        requested_by: {type: string}
        requested_at: {type: [string, "null"], format: date-time}
        ticket: {type: [string, "null"]}
        subjects: {type: integer, description: "All its requests, which waiting, moved, held, cancelled and erased divide among them"}
        waiting: {type: integer}
        held: {type: integer, description: "Those that wait only for a legal hold"}
        cancelled: {type: integer}
        erased: {type: integer, description: "Those that have a tombstone"}
        growing: {type: boolean, description: "Its file has not been sent to its end"}
        repeats: {type: integer, description: "How often another call has asked for a subject that was waiting in it"}
        starts_at: {type: [string, "null"], format: date-time, description: "The end of its grace period"}
        approved_by: {type: [string, "null"]}
        approved_at: {type: [string, "null"], format: date-time}
        cancelled_by: {type: [string, "null"]}
        cancelled_at: {type: [string, "null"], format: date-time}
        shared: {type: integer, description: "How often another token has had a request of its own for one of its subjects. Cancelling the batch leaves those."}
        moved: {type: integer, description: "Those that wait in a later batch. Cancelling this one cancels them too."}
        also_held: {type: integer, description: "Those of the waiting ones whose subjects are under a legal hold"}
    Batches:
      type: object
      required: [items, next]
      additionalProperties: false
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/Batch"}}
        next: {type: [string, "null"]}
    BatchRequest:
      type: object
      required: [id, subject, state, erasure_id]
      additionalProperties: false
      properties:
        id: {type: string}
        subject: {$ref: "#/components/schemas/Id"}
        state: {type: string, enum: [waiting, held, cancelled, erased]}
        erasure_id: {type: [string, "null"]}
    BatchRequests:
      type: object
      required: [items, next]
      additionalProperties: false
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/BatchRequest"}}
        next: {type: [string, "null"]}
    BatchResult:
      type: object
      required: [id, subject, generation, result, batch_id, kept_due_at]
      additionalProperties: false
      properties:
        id: {type: [string, "null"]}
        subject: {$ref: "#/components/schemas/Id"}
        generation: {type: [integer, "null"]}
        result: {type: string, enum: [new, already_erased, held, waiting, reopened]}
        batch_id: {type: [string, "null"], description: "The batch in which the brakes keep it waiting"}
        kept_due_at: {type: [string, "null"], format: date-time, description: "The due date of an earlier request, if this call asked for another"}
        awaits_guards: {type: boolean, description: "Only with respond-async: it is in force, and not acknowledged yet"}
    Preview:
      type: object
      required: [subject, generation, erased, held, rows, stores, warnings, batch_id]
      additionalProperties: false
      properties:
        subject: {$ref: "#/components/schemas/Id"}
        generation: {type: integer}
        erased: {type: boolean}
        held: {type: boolean}
        rows: {type: integer}
        stores: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}}
        warnings: {type: array, items: {type: string, enum: [not_found, large, uncounted, held, waiting, other_spelling, blocked, store_fault]}}
        batch_id: {type: [string, "null"], description: "The batch in which a request for the subject waits already"}
    Count:
      type: object
      required: [rows, error, tables, stored_as, faults]
      additionalProperties: false
      properties:
        rows: {type: [integer, "null"]}
        error: {type: [string, "null"]}
        tables: {type: array, items: {$ref: "#/components/schemas/TablePreview"}}
        stored_as: {type: array, items: {type: string}, description: "Other spellings of the id, whose rows would not be erased"}
        faults: {type: array, items: {$ref: "#/components/schemas/Fault"}}
    Retained:
      type: object
      required: [store, table, rows, why, until]
      additionalProperties: false
      properties:
        store: {type: string}
        table: {type: string}
        rows: {type: integer}
        why: {type: string}
        until: {type: [string, "null"], format: date-time, description: "The rule's date for the last of them, or null if only their owner deletes them"}
        held: {type: boolean, description: "Only if true: a legal hold keeps them beyond that date"}
    TablePreview:
      type: object
      required: [table, deleted, anonymized, kept, shared, why_kept, kept_until, blocking, why_blocking]
      additionalProperties: false
      properties:
        table: {type: string}
        deleted: {type: integer}
        anonymized: {type: integer}
        kept: {type: integer}
        shared: {type: integer}
        why_kept: {type: [string, "null"]}
        kept_until: {type: [string, "null"], format: date-time}
        blocking: {type: integer}
        why_blocking: {type: [string, "null"]}
    Fault:
      type: object
      required: [kind, name, detail, may_hold_erased_rows]
      additionalProperties: false
      properties:
        kind: {type: string, enum: [unclassified_table, broken_fence, copy, unnameable_owner, undated_rows, not_following, writes_lost, damaged_rows, disk_full, failed_call, not_covered, server_changed]}
        name: {type: string}
        detail: {type: string}
        may_hold_erased_rows: {type: boolean}
    Coverage:
      type: object
      required: [as_of, tables]
      additionalProperties: false
      properties:
        as_of: {type: [string, "null"], format: date-time}
        tables: {type: array, items: {$ref: "#/components/schemas/CoveredTable"}}
        evidence: {type: string, description: "What the confirmation proves and rests on, in the connector's words"}
    CoveredTable:
      type: object
      required: [table, rule, direct, via]
      additionalProperties: false
      properties:
        table: {type: string}
        rule: {type: string, enum: [delete, anonymize, keep, impersonal]}
        direct: {type: boolean}
        via: {type: array, items: {type: string}}
    Recount:
      type: object
      required: [rows, checked_at, node, error, rows_kept]
      additionalProperties: false
      properties:
        rows: {type: [integer, "null"]}
        checked_at: {type: [string, "null"], format: date-time}
        node: {type: [string, "null"]}
        error: {type: [string, "null"]}
        rows_kept: {type: integer, description: "Those of the rows that are kept by rule"}
    HoldCounts:
      type: object
      required: [holds, held_requests, confirmed, rollback]
      additionalProperties: false
      properties:
        holds: {type: integer}
        held_requests: {type: integer}
        confirmed: {type: boolean, description: "False from a recovery until confirmHolds, and while the store nodes have yet to vouch for a restarted authority; nobody is erased meanwhile"}
        rollback: {type: [string, "null"], description: "Set while the authority is on old disks, which only a recovery mends"}
        stores_closed: {type: [string, "null"], description: "Set from the recovery of a total loss until confirmHolds without holds_only; no store serves meanwhile"}
    Hold:
      type: object
      required: [id, subject, reason, state, placed_by, placed_at, expires_at, ended_by, ended_at]
      additionalProperties: false
      properties:
        id: {type: string}
        subject: {$ref: "#/components/schemas/Id"}
        reason: {type: string}
        state: {type: string, enum: [active, lifted, expired]}
        placed_by: {type: string}
        placed_at: {type: [string, "null"], format: date-time}
        expires_at: {type: [string, "null"], format: date-time}
        ended_by: {type: [string, "null"]}
        ended_at: {type: [string, "null"], format: date-time}
        started_erasure_id: {type: [string, "null"]}
        warnings: {type: array, items: {type: string, enum: [not_found, uncounted, other_spelling]}, description: "Only when it is placed, and no store showed a row of the subject"}
        cautions: {type: array, items: {type: string}, description: "Only when it is placed: what it may not save, in sentences"}
        if_lifted:
          type: object
          description: "What lifting it would do now. Only when one hold that is in force is asked for."
          required: [request_ids, detail]
          additionalProperties: false
          properties:
            request_ids: {type: array, items: {type: string}, description: "The requests that wait to erase the subject"}
            detail: {type: string}
    Token:
      type: object
      required: [name, role, stores, created_by, created_at, revoked_by, revoked_at, counts_as]
      additionalProperties: false
      properties:
        name: {type: string}
        role: {type: string, enum: [operator, auditor, writer]}
        stores: {type: array, items: {type: string}}
        created_by: {type: [string, "null"]}
        created_at: {type: [string, "null"], format: date-time}
        counts_as: {type: [string, "null"], description: "Its creator, until a second person approves the token"}
        revoked_by: {type: [string, "null"]}
        revoked_at: {type: [string, "null"], format: date-time}
        token: {type: string}
        lone_operators: {type: array, items: {type: string}, description: "Only when it is revoked, and the policy has any"}
    Store:
      type: object
      required: [name, kind, state, paused, rows_per_s, backlog, registered_at, retired_at, patrol, nodes, written_off_disks, longest_lease_ms]
      additionalProperties: false
      properties:
        ordered_lease_s: {type: [integer, "null"], description: "The lease that an operator last set; 0 for none, and null if the nodes go by their files."}
        longest_lease_ms: {type: [integer, "null"], description: The longest lease that a copy has ever claimed}
        name: {type: string}
        kind: {type: [string, "null"]}
        level: {type: string, enum: [fenced, sealed, counted, attested], description: Only for a store that the hubs serve}
        fence: {type: string, enum: [gate, local, changing_to_local, changing_to_gate], description: Absent if it has never been local}
        directory: {type: boolean}
        needs: {type: array, items: {type: string}}
        hub: {type: string, description: "The hub that sweeps it while that is up, if an operator has chosen one"}
        state: {type: string, enum: [current, behind, faulty, retired]}
        paused: {type: boolean}
        rows_per_s: {type: [integer, "null"]}
        backlog: {type: integer}
        registered_at: {type: [string, "null"], format: date-time}
        retired_at: {type: [string, "null"], format: date-time}
        patrol: {$ref: "#/components/schemas/Patrol"}
        nodes: {type: array, items: {$ref: "#/components/schemas/StoreNode"}}
        written_off_disks: {type: array, items: {$ref: "#/components/schemas/WrittenOffDisk"}}
    StoreJoin:
      type: object
      required: [spec, nodes, grants]
      additionalProperties: false
      properties:
        spec: {type: object}
        nodes: {type: array, items: {type: object}}
        grants: {type: array, items: {type: object}}
    Shard:
      type: object
      required: [store, shard, residue, modulus, table_version, epoch, primary, copies, stopped_because]
      additionalProperties: false
      properties:
        store: {type: string}
        shard: {type: integer}
        residue: {type: integer, description: "The shard owns the subjects whose CRC-32, divided by its modulus, leaves this"}
        modulus: {type: integer}
        table_version: {type: integer, description: Rises whenever the store's shards or their copies change}
        epoch: {type: integer, description: "Rises with each takeover. 0 for a shard that has only ever had one copy."}
        primary: {type: [string, "null"]}
        copies:
          type: array
          items:
            type: object
            required: [node, http, in_sync, written_off]
            additionalProperties: false
            properties:
              node: {type: string}
              http: {type: [string, "null"], description: "The base URL of the node's HTTP API, where it last started"}
              in_sync: {type: boolean}
              written_off: {type: boolean}
        stopped_because: {type: [string, "null"], description: Why no copy may take over}
    AuthorityMembers:
      type: object
      required: [version, changing, nodes]
      additionalProperties: false
      properties:
        version: {type: integer, description: Rises at each step of a change}
        changing: {type: boolean, description: "Whether a change is under way, so that no other can begin"}
        nodes:
          type: array
          items:
            type: object
            required: [name, state, http, rpc]
            additionalProperties: false
            properties:
              name: {type: string}
              state: {enum: [member, joining, leaving, removed]}
              http: {type: string}
              rpc: {type: string}
    Upgrade:
      type: object
      required: [level, newest_level, waiting_for, nodes]
      additionalProperties: false
      properties:
        level: {type: integer, description: The cluster's feature level}
        newest_level: {type: integer, description: The highest level that any node's release offers}
        waiting_for: {type: array, items: {type: string}, description: The nodes that keep the cluster from that level}
        nodes:
          type: array
          items:
            type: object
            description: All but the name are null for an authority node that has not been heard from.
            required: [name, release, oldest_level, newest_level]
            additionalProperties: false
            properties:
              name: {type: string}
              release: {type: [string, "null"]}
              oldest_level: {type: [integer, "null"]}
              newest_level: {type: [integer, "null"]}
    Node:
      type: object
      required: [name, store, state, last_heard_at, copies]
      additionalProperties: false
      properties:
        name: {type: string}
        store: {type: [string, "null"], description: Null for an authority node}
        state: {$ref: "#/components/schemas/NodeState"}
        last_heard_at: {type: [string, "null"], format: date-time}
        copies:
          type: array
          items:
            type: object
            required: [shard, state, why]
            additionalProperties: false
            properties:
              shard: {type: integer}
              state: {$ref: "#/components/schemas/NodeState"}
              why: {type: [string, "null"], description: Its own reason for not serving}
    Health:
      type: object
      required: [troubles, nodes, shards, takeovers]
      additionalProperties: false
      properties:
        troubles: {type: array, items: {$ref: "#/components/schemas/Trouble"}}
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        shards: {type: array, items: {$ref: "#/components/schemas/ShardHealth"}}
        takeovers: {type: array, items: {$ref: "#/components/schemas/Takeover"}}
    Trouble:
      type: object
      required: [type, outage, store, shard, node, since, text]
      additionalProperties: false
      properties:
        type: {type: string, enum: [authority_out, erasures_refused, stores_closed, archive_out, commits_stalled, hubs_out, shard_out, node_down, node_not_serving, shard_short]}
        outage: {type: boolean, description: "It stops reads, writes or erasures"}
        store: {type: [string, "null"]}
        shard: {type: [integer, "null"]}
        node: {type: [string, "null"]}
        since: {type: [string, "null"], format: date-time, description: "When a node that is down was last heard from"}
        text: {type: string}
    ShardHealth:
      type: object
      required: [store, shard, state, primary, in_sync, missing, why]
      additionalProperties: false
      properties:
        store: {type: string}
        shard: {type: integer}
        state: {type: string, enum: [whole, short, out]}
        primary: {type: [string, "null"]}
        in_sync: {type: array, items: {type: string}, description: "The nodes that are up and have every confirmed write"}
        missing: {type: array, items: {type: string}, description: "The other nodes that should"}
        why: {type: [string, "null"]}
    Takeover:
      type: object
      required: [store, shard, from, to, at]
      additionalProperties: false
      properties:
        store: {type: string}
        shard: {type: integer}
        from: {type: string}
        to: {type: string}
        at: {type: [string, "null"], format: date-time}
    NodeState:
      type: string
      description: A node is degraded if some of its copies serve and the rest are down.
      enum: [serving, starting, quarantined, diverged, superseded, unregistered, misconfigured, not_serving, degraded, down, written_off]
    StoreNode:
      description: One node's copy of one shard
      type: object
      required: [name, incarnation, backlog, last_receipt_at, last_purge_at, quarantined_since, patrol, faults, shard, written_off]
      additionalProperties: false
      properties:
        name: {type: string}
        shard: {type: integer}
        written_off: {type: boolean, description: "By an operator, and the node has not started on a new disk since"}
        incarnation: {type: integer}
        backlog: {type: integer}
        last_receipt_at: {type: [string, "null"], format: date-time}
        last_purge_at: {type: [string, "null"], format: date-time}
        quarantined_since: {type: [string, "null"], format: date-time}
        patrol: {$ref: "#/components/schemas/Patrol"}
        faults: {type: array, items: {$ref: "#/components/schemas/Fault"}}
    Patrol:
      type: object
      required: [passes, covered, covered_since, rows, open_lapses]
      additionalProperties: false
      properties:
        passes: {type: integer}
        covered: {type: number}
        covered_since: {type: [string, "null"], format: date-time}
        rows: {type: integer}
        open_lapses: {type: integer}
    Alert:
      type: object
      required: [id, type, erasure_id, subject, store, node, attempts, last_error, retry_at, raised_at, fault]
      additionalProperties: false
      properties:
        id: {type: string}
        type: {type: string, description: "sweep_failing, store_fault, or the type of a Trouble. Only the first has an erasure and a subject, and a trouble's store or node may be empty."}
        erasure_id: {type: [string, "null"]}
        subject: {type: [string, "null"]}
        store: {type: string}
        node: {type: string}
        attempts: {type: integer}
        last_error: {type: string}
        retry_at: {type: [string, "null"], format: date-time}
        raised_at: {type: [string, "null"], format: date-time}
        fault: {oneOf: [{$ref: "#/components/schemas/Fault"}, {type: "null"}]}
    Webhook:
      type: object
      required: [name, url, backlog, last_error, retry_at]
      additionalProperties: false
      properties:
        name: {type: string}
        url: {type: string}
        backlog: {type: integer}
        last_error: {type: [string, "null"]}
        retry_at: {type: [string, "null"], format: date-time}
    AuditEvent:
      type: object
      required: [type, at]
      properties:
        type: {type: string}
        at: {type: [string, "null"], format: date-time, description: "Null if a recovery found the erasure or reopening without its time"}
        recovered_at: {type: string, format: date-time, description: "The time of that recovery"}
        subject: {type: [string, "null"]}
        store: {type: [string, "null"]}
        by: {type: string}
        reason: {type: string}
    MonthlyReport:
      type: object
      description: The seven outcomes, from answered_in_time to undated, add up to received
      required: [type, format, cluster, month, issued_at, received, answered_in_time, late, open, held, waiting, cancelled, undated, retained, lapsed, authority_recovered, rows_sha256, algorithm, key_id, signature]
      properties:
        type: {const: cenotaph.report}
        format: {const: 1}
        cluster: {type: string}
        month: {type: string}
        issued_at: {type: string, format: date-time}
        received: {type: integer}
        answered_in_time: {type: integer}
        late: {type: integer}
        open: {type: integer}
        held: {type: integer}
        waiting: {type: integer}
        cancelled: {type: integer}
        undated: {type: integer, description: A recovery has lost their due dates}
        retained: {type: integer}
        lapsed: {type: integer}
        authority_recovered: {type: boolean}
        rows_sha256: {type: string, description: Of the CSV before its last row}
        algorithm: {const: Ed25519}
        key_id: {type: string}
        signature: {type: string}
    Certificate:
      type: object
      required: [type, format, cluster, erasure_id, subject, generation, requested_by, requested_at, issued_at, stores, algorithm, key_id, signature]
      properties:
        type: {type: string}
        format: {type: integer}
        cluster: {type: string}
        longest_leases_ms: {type: object, additionalProperties: {type: integer}, description: "By store, for those that have ever claimed a lease"}
        ticket: {type: [string, "null"]}
        authority_recovered: {type: boolean}
        stores_with_unlisted_disks: {type: array, items: {type: string}, description: "A recovery may have forgotten a disk of these stores, so written_off_disks may be incomplete"}
        erasure_id: {type: string}
        subject: {$ref: "#/components/schemas/Id"}
        generation: {type: integer}
        requested_by: {type: string}
        requested_at: {type: [string, "null"], format: date-time, description: "Null if a recovery has lost it"}
        first_answered_at: {type: [string, "null"], format: date-time}
        first_completed_at: {type: [string, "null"], format: date-time}
        issued_at: {type: string, format: date-time}
        stores:
          type: object
          additionalProperties:
            type: object
            properties:
              status: {type: string, enum: [confirmed, sealed, counted, attested, not_checked, retained, retired_unconfirmed]}
              level: {type: string, enum: [fenced, sealed, counted, attested]}
              verified: {type: [object, "null"], description: Null unless the store counted zero behind its fence}
              sealed: {type: object, description: When a store that fences only writes counted zero}
              counted: {type: [object, "null"], description: "When a store with no fence counted zero"}
              attested: {type: [object, "null"], description: "The attestation's time and reference, and the operator who gave it, if any"}
              coverage: {oneOf: [{$ref: "#/components/schemas/Coverage"}, {type: "null"}]}
              retention_ended_at: {type: [string, "null"], format: date-time}
              other_subjects: {type: array, items: {type: object}, description: "Spellings whose rows an operator declared to be someone else's"}
              withdrawals: {type: array, items: {type: object}, description: "When a fault or a failing sweep took the confirmation back"}
              copies:
                description: Every disk that answers for the erasure, or did until it was written off
                type: array
                items:
                  type: object
                  required: [node, shard, status]
                  properties:
                    node: {type: string}
                    shard: {type: integer}
                    status: {type: string, enum: [confirmed, joining, moved, written_off, retained, retired_unconfirmed]}
                    rows_removed: {type: integer}
                    verified: {type: [object, "null"], description: "Null unless this copy itself counted zero"}
                    purged_at: {type: [string, "null"], format: date-time}
                    last_clean_patrol_at: {type: [string, "null"], format: date-time}
                    written_off_at: {type: [string, "null"], format: date-time}
        written_off_disks: {type: array, items: {$ref: "#/components/schemas/WrittenOffDisk"}, description: "Those that had not purged this erasure, which may still hold data"}
        unconfirmed_stores: {type: array, items: {type: string}}
        nothing_found: {type: boolean}
        algorithm: {type: string}
        key_id: {type: string}
        signature: {type: string, contentEncoding: base64}
        state: {type: string, enum: [complete, settled]}
        weaker_stores: {type: array, items: {type: string}}
        retained: {type: array, items: {$ref: "#/components/schemas/Retained"}, description: "Rows kept by rule; the erasure is at best settled until they have gone"}
    Checkpoint:
      type: object
      required: [type, format, cluster, checkpoint, at, positions, previous, hash, algorithm, key_id, signature]
      additionalProperties: false
      properties:
        type: {type: string}
        format: {type: integer}
        cluster: {type: string}
        checkpoint: {type: integer}
        at: {type: string, format: date-time}
        positions: {type: object, additionalProperties: {type: integer}}
        previous: {type: string}
        hash: {type: string}
        algorithm: {type: string}
        key_id: {type: string}
        signature: {type: string, contentEncoding: base64}
    FileEntry:
      type: object
      required: [line, subject, repeat_of]
      additionalProperties: false
      properties:
        line: {type: integer}
        subject: {type: string}
        repeat_of: {type: [integer, "null"]}
    FileRemark:
      type: object
      required: [line, text]
      additionalProperties: false
      properties:
        line: {type: integer}
        text: {type: string}
    Row:
      type: object
      required: [subject, key, generation, value, offset]
      additionalProperties: false
      properties:
        subject: {$ref: "#/components/schemas/Id"}
        key: {$ref: "#/components/schemas/Id"}
        generation: {type: integer}
        value: {type: string, contentEncoding: base64}
        offset: {type: integer}
    Job:
      type: object
      required: [id, subject, key, generation, value, deliveries]
      additionalProperties: false
      properties:
        id: {type: string, description: "The same at each delivery. Until the first, a listing shows the job's log offset, which acknowledges nothing"}
        subject: {$ref: "#/components/schemas/Id"}
        key: {$ref: "#/components/schemas/Id"}
        generation: {type: integer}
        value: {type: string, contentEncoding: base64}
        deliveries: {type: integer}
        shard: {type: integer, description: Only in a store with three copies and several shards}
    WrittenBatch:
      type: object
      required: [accepted, failures]
      additionalProperties: false
      properties:
        accepted: {type: integer}
        failures:
          type: array
          description: "What each write that was not accepted would have been answered alone, with its index in the list, from 0"
          items:
            allOf: [{$ref: "#/components/schemas/Problem"}]
            required: [index]
            properties:
              index: {type: integer}
    Written:
      type: object
      required: [subject, key, generation]
      additionalProperties: false
      properties:
        subject: {$ref: "#/components/schemas/Id"}
        key: {$ref: "#/components/schemas/Id"}
        generation: {type: integer}
    StoreStatus:
      type: object
      required: [not_serving, not_following, durable_offset, applied_offset, log_start_offset, replica_lag_ms, replayed_records, replay_refused_records]
      additionalProperties: false
      properties:
        not_serving: {type: [string, "null"]}
        not_following: {type: [string, "null"]}
        durable_offset: {type: integer}
        applied_offset: {type: integer}
        log_start_offset: {type: integer}
        replica_lag_ms: {type: integer}
        replayed_records: {type: integer}
        replay_refused_records: {type: integer}
        copies: {type: array, items: {$ref: "#/components/schemas/StoreStatus"}, description: "Only in a store with three copies. The node's offsets and counts are their sums"}
        shard: {type: integer, description: Only in an item of copies}
        primary: {type: [string, "null"], description: "Only in an item of copies: the node that leads its shard"}
        repair: {$ref: "#/components/schemas/Repair", description: Only in the answer to accept-loss for one copy}
        from_log: {$ref: "#/components/schemas/FromLog"}
        repairs:
          description: Only in the answer to accept-loss for several copies
          type: array
          items:
            type: object
            required: [shard, repair, refused]
            additionalProperties: false
            properties:
              shard: {type: integer}
              repair: {oneOf: [{$ref: "#/components/schemas/Repair"}, {type: "null"}]}
              refused: {type: [string, "null"], description: Why this copy is unchanged}
              from_log: {$ref: "#/components/schemas/FromLog"}
    Repair:
      type: object
      required: [kept, others, absent, recorded_offset, set_aside]
      additionalProperties: false
      properties:
        kept: {oneOf: [{$ref: "#/components/schemas/SurvivingCopy"}, {type: "null"}], description: Null on a replica}
        others: {type: array, items: {$ref: "#/components/schemas/SurvivingCopy"}}
        absent: {type: array, items: {type: string}}
        recorded_offset: {type: integer, description: How far the authority knew the lost log to have reached}
        set_aside: {type: [string, "null"], description: The backup that holds the rows which the node gave up}
    FromLog:
      description: The offsets of the writes that the node's own log added to the copy that a repair kept
      type: array
      items:
        type: object
        required: [after, through]
        additionalProperties: false
        properties:
          after: {type: integer}
          through: {type: integer}
    SurvivingCopy:
      type: object
      required: [node, backup, offset]
      additionalProperties: false
      properties:
        node: {type: string}
        backup: {type: [string, "null"]}
        offset: {type: integer}
    StoreBackup:
      type: object
      required: [path, offset, taken_at_ms, expires_at_ms, scrubbed_at_ms, scrubbed_through]
      additionalProperties: false
      properties:
        path: {type: string}
        offset: {type: integer}
        taken_at_ms: {type: integer}
        expires_at_ms: {type: integer}
        scrubbed_at_ms: {type: integer}
        scrubbed_through: {type: integer, description: A scrub has left it no row of any erasure up to this id}
    AuthorityBackup:
      type: object
      required: [path, bytes, taken_at_ms]
      additionalProperties: false
      properties:
        path: {type: string}
        bytes: {type: integer}
        taken_at_ms: {type: integer}
    Id: {description: A subject id or row key., type: string, pattern: "^[!-~]{1,128}$"}
    Backup: {oneOf: [{$ref: "#/components/schemas/StoreBackup"}, {$ref: "#/components/schemas/StoreBackups"}, {$ref: "#/components/schemas/AuthorityBackup"}]}
    StoreBackups:
      description: From a node that holds several copies
      type: object
      required: [items, next]
      additionalProperties: false
      properties:
        items: {type: array, items: {$ref: "#/components/schemas/StoreBackup"}}
        next: {type: "null"}
    RowOrJob: {oneOf: [{$ref: "#/components/schemas/Row"}, {$ref: "#/components/schemas/Job"}]}

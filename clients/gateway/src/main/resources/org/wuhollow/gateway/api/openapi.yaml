# The fixed part of /openapi.json. OpenApiDocument adds the contracts' operations, and the
# Problem response of every operation.
openapi: 3.1.0
info:
  title: Wuhollow Ledger gateway
  version: "1"
  description: One organization's access to a network. Every 64-bit value is a string.
security:
  - token: []
paths:
  /v1/session:
    get:
      operationId: get_session
      summary: The caller, and the members of the network
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
  /v1/session/revoke:
    post:
      operationId: revoke_token
      summary: Revoke the caller's own token at every gateway of the organization
      parameters:
        - $ref: "#/components/parameters/TimeoutSeconds"
      responses:
        "200":
          description: The token is revoked.
          content: {application/json: {schema: {$ref: "#/components/schemas/Settlement"}}}
  /v1/network:
    get:
      operationId: get_network
      summary: The state and height of every node
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Network"}}}
  /v1/metrics:
    get:
      operationId: get_metrics
      summary: Throughput and latency of the last 120 seconds, oldest first
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [samples]
                properties:
                  samples: {type: array, items: {$ref: "#/components/schemas/Sample"}}
  /v1/blocks:
    get:
      operationId: list_blocks
      summary: Blocks, newest first
      parameters:
        - {name: from_height, in: query, schema: {$ref: "#/components/schemas/Height"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 50, default: 20}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [blocks]
                properties:
                  blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
                  next_height: {$ref: "#/components/schemas/Height"}
  /v1/blocks/{height}:
    get:
      operationId: get_block
      summary: A block, with a page of its transactions
      parameters:
        - {name: height, in: path, required: true, schema: {$ref: "#/components/schemas/Height"}}
        - {name: from_index, in: query, schema: {type: integer, minimum: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
        - {name: only, in: query, schema: {type: string, enum: [invalid]}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/BlockPage"}}}
  /v1/transactions/{id}:
    get:
      operationId: get_transaction
      summary: A transaction that has a verdict
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Transaction"}}}
  /v1/transactions/{id}/proof:
    get:
      operationId: get_transaction_proof
      summary: A file that shows an outsider that a transaction is valid
      parameters:
        - {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Hash"}}
        - {name: disclose, in: query, description: "Secret arguments and changed keys to reveal, separated by commas.", schema: {type: string}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [proof_base64, disclosures]
                properties:
                  proof_base64: {type: string}
                  disclosures: {type: object, additionalProperties: {type: array, items: {type: string}}}
  /v1/transactions/{id}/status:
    get:
      operationId: get_transaction_status
      summary: The status of a transaction, such as one that was unresolved
      parameters:
        - {name: id, in: path, required: true, description: "An ID, or the handle of a 504. Only a handle can give the state expired.", schema: {type: string}}
        - {name: expiry_height, in: query, schema: {$ref: "#/components/schemas/Height"}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [state]
                properties:
                  state: {type: string, enum: [unknown, pending, decided, expired]}
                  flag: {type: string}
                  height: {$ref: "#/components/schemas/Height"}
                  index: {type: integer}
  /v1/contracts/{contract}/previews/{function}:
    post:
      operationId: preview_transaction
      summary: What a transaction would change now. Nothing is submitted.
      parameters:
        - {name: contract, in: path, required: true, schema: {type: string}}
        - {name: function, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {type: object, additionalProperties: {type: string}}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Preview"}}}
  /v1/transactions:
    post:
      operationId: submit_transaction
      summary: Several operations as one transaction. All apply, in order, or none.
      parameters:
        - $ref: "#/components/parameters/IdempotencyKey"
        - $ref: "#/components/parameters/PreviewDigest"
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperationList"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {allOf: [$ref: "#/components/schemas/Commit", $ref: "#/components/schemas/Results"]}
  /v1/previews:
    post:
      operationId: preview_operations
      summary: What several operations would change now. Nothing is submitted.
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/OperationList"}}}
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema: {allOf: [$ref: "#/components/schemas/Preview", $ref: "#/components/schemas/Results"]}
  /v1/batch:
    post:
      operationId: submit_batch
      summary: Up to 1,000 independent transactions and queries
      description: >-
        The items are neither atomic nor ordered. The response has one BatchResult line for each,
        written as soon as that item ends. An item without a line is not settled. A status other
        than 200 means that this request started no item.
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/BatchItem"}}
      responses:
        "200":
          description: One BatchResult a line. OpenAPI 3.1 has no type for that, so a generated client returns the bytes.
          content: {application/x-ndjson: {schema: {type: string, format: binary}}}
  /v1/import-plans:
    post:
      operationId: plan_import
      summary: Check a CSV file of scale tickets or opening receipts against the ledger. Nothing is submitted.
      description: Submit the arguments of each absent row as issue_receipt. The contract accepts a ticket once.
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ImportFile"}}}
      responses:
        "200":
          description: The file was read. It can be imported if there are no errors.
          content: {application/json: {schema: {$ref: "#/components/schemas/ImportPlan"}}}
  /v1/references:
    get:
      operationId: get_reference
      summary: The outcome of an Idempotency-Key of this organization
      description: >-
        200 if its operation committed. Otherwise the problem that a repeated request would get,
        rejected or cancelled; or not_found if nothing is recorded yet, which settles nothing.
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/MinHeight"
      responses:
        "200":
          description: The operation committed.
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
  /v1/references/cancel:
    post:
      operationId: cancel_reference
      summary: Settle an Idempotency-Key, so that its operation can no longer commit
      description: If the key already has an outcome, that outcome stands and is returned.
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/TimeoutSeconds"
      responses:
        "200":
          description: The key is settled. Only the outcome committed means that the operation was applied.
          content: {application/json: {schema: {$ref: "#/components/schemas/Settlement"}}}
  /v1/approvals/{id}/approve:
    post:
      operationId: approve_request
      summary: Execute another identity's operation that waits for approval. It is safe to repeat.
      description: The identity contract's query list_approvals lists the pending requests.
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      responses:
        "200":
          description: The operation has committed, under the requester's Idempotency-Key.
          content: {application/json: {schema: {$ref: "#/components/schemas/Commit"}}}
  /v1/approvals/{id}/decline:
    post:
      operationId: decline_request
      summary: Cancel the Idempotency-Key of an operation that waits for approval
      parameters:
        - {name: id, in: path, required: true, schema: {type: string}}
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      responses:
        "200":
          description: The key is settled. The outcome committed means that an approval came first.
          content: {application/json: {schema: {$ref: "#/components/schemas/Settlement"}}}
  /v1/events:
    get:
      operationId: stream_events
      summary: Valid transactions in ledger order, as server-sent events
      description: >-
        A message of type transaction holds an Event. A checkpoint advances the ID without an event.
        One with end_of_block follows the last event of each block. A message of type problem holds a Problem, and ends the stream. Filters are lists separated
        by commas.
      parameters:
        - {name: Last-Event-ID, in: header, schema: {type: string}, description: Overrides after.}
        - {name: after, in: query, schema: {type: string}, description: "A cursor, a height, or start. Default: now."}
        - {name: contract, in: query, schema: {type: string}}
        - {name: function, in: query, schema: {type: string}}
        - {name: organization, in: query, schema: {type: string}}
        - {name: key_prefix, in: query, schema: {type: string}}
        - {name: event, in: query, schema: {type: string}}
        - {name: party, in: query, schema: {type: string}, description: Members that call or that a changed record names.}
        - {name: customer, in: query, schema: {type: string}, description: "Your own customers, or MEMBER/CUSTOMER."}
      responses:
        "200":
          description: An endless stream.
          content: {text/event-stream: {schema: {type: string}}}
  /v1/contracts/{contract}/state:
    get:
      operationId: read_state
      summary: A page of a contract's decoded records at one height
      parameters:
        - {name: contract, in: path, required: true, schema: {type: string}}
        - {name: key_prefix, in: query, schema: {type: string}}
        - {name: height, in: query, schema: {$ref: "#/components/schemas/Height"}, description: "0 is the opening state. Default: now."}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: cursor, in: query, schema: {type: string}, description: The previous page's next_cursor.}
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      responses:
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                required: [height, event_cursor, rows]
                properties:
                  height: {$ref: "#/components/schemas/Height"}
                  event_cursor: {type: string, description: The events after it change this state.}
                  next_cursor: {type: string}
                  rows:
                    type: array
                    items:
                      type: object
                      required: [key]
                      properties:
                        key: {type: string}
                        value: {type: object, additionalProperties: true}
                        value_base64: {type: string, description: "The record, if its contract does not decode it."}
  /v1/governance:
    get:
      operationId: get_governance
      summary: The governance policy, and each member's suspension and successor
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Governance"}}}
  /v1/governance/draft:
    post:
      operationId: draft_proposal
      summary: Draft a change of membership. Nothing is stored or signed.
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/MembershipChange"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Proposal"}}}
  /v1/governance/review:
    post:
      operationId: review_proposal
      summary: What a proposal changes, and which approvals it lacks
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProposalFiles"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Proposal"}}}
  /v1/governance/approve:
    post:
      operationId: approve_proposal
      summary: Add this organization's approval. It needs a token created with --governance.
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProposalFiles"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/Proposal"}}}
  /v1/governance/submit:
    post:
      operationId: submit_proposal
      summary: Order an approved proposal. It is safe to repeat.
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/TimeoutSeconds"
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/ProposalFiles"}}}
      responses:
        "200":
          description: Success.
          content: {application/json: {schema: {$ref: "#/components/schemas/AppliedProposal"}}}
components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: From 'wuhollow token create' or the gateway's OpenID provider.}
  parameters:
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        Unique within the organization. A repeated request is applied only once, and gets the same
        answer. Without it, the gateway generates a key and returns it as idempotency_key.
      schema: {type: string, pattern: "^[ -~]{1,128}$"}
    PreviewDigest:
      name: Preview-Digest
      in: header
      description: The digest of a preview. A transaction that would have other effects is not submitted.
      schema: {$ref: "#/components/schemas/Hash"}
    MinHeight:
      name: Min-Height
      in: header
      description: Waits for this height, such as that of a commit through another gateway.
      schema: {$ref: "#/components/schemas/Height"}
    TimeoutSeconds: {name: Timeout-Seconds, in: header, schema: {type: integer, minimum: 1, maximum: 300}}
    ReportLimit: {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
    ReportCursor: {name: cursor, in: query, description: The previous page's next_cursor., schema: {type: string}}
    ReportHeight:
      name: height
      in: query
      description: The exact height to read at.
      schema: {$ref: "#/components/schemas/Height"}
    ReportTime:
      name: at
      in: query
      description: Instead of height, reads after the last block up to this time.
      schema: {type: string, format: date-time}
  responses:
    Problem:
      description: >-
        A failure. Only the codes rejected and cancelled mean that a transaction was never applied.
        After any other, repeat the request with the same Idempotency-Key, or cancel that key.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
  schemas:
    Height: {type: string, pattern: "^[0-9]+$"}
    Hash: {type: string, pattern: "^[0-9a-f]{64}$"}
    AttemptCount: {type: integer, description: The transactions that this request sent for ordering.}
    Problem:
      type: object
      required: [type, title, status, code, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        code:
          type: string
          enum: [invalid_request, unauthenticated, forbidden, not_permitted, approval_required, not_found,
            method_not_allowed, conflict,
            effects_changed, too_large, unsupported_media_type, rejected, cancelled, idempotency_key_reused,
            internal_error, not_implemented, contract_failed, funds_unavailable, overloaded, unavailable, unresolved]
        detail: {type: string}
        approval_id: {type: string, description: The request that a second identity must approve.}
        operation_index: {type: integer, description: "The operation of an atomic transaction that is the cause, from 0."}
        idempotency_key: {type: string}
        settled: {type: boolean, description: "For a transaction: whether this is its key's final outcome."}
        attempts: {$ref: "#/components/schemas/AttemptCount"}
        height: {$ref: "#/components/schemas/Height"}
        transaction_id: {$ref: "#/components/schemas/Hash"}
        expiry_height: {$ref: "#/components/schemas/Height"}
        handle: {type: string, description: "Names an unresolved transaction in a request for its status."}
    Position:
      type: object
      required: [transaction_id, height, index]
      properties:
        transaction_id: {$ref: "#/components/schemas/Hash"}
        height: {$ref: "#/components/schemas/Height"}
        index: {type: integer}
    ReturnValue:
      type: object
      properties:
        result: {description: "The value, if it is JSON."}
        result_base64: {type: string, description: "The value, if it is not JSON."}
    Commit:
      allOf:
        - $ref: "#/components/schemas/Position"
        - $ref: "#/components/schemas/ReturnValue"
        - type: object
          required: [replayed, idempotency_key]
          properties:
            idempotency_key: {type: string}
            attempts: {$ref: "#/components/schemas/AttemptCount"}
            replayed: {type: boolean, description: An earlier request with this Idempotency-Key committed.}
    Settlement:
      allOf:
        - $ref: "#/components/schemas/ReturnValue"
        - type: object
          required: [outcome, idempotency_key, height]
          properties:
            outcome: {type: string, enum: [cancelled, committed, rejected]}
            idempotency_key: {type: string}
            height: {$ref: "#/components/schemas/Height"}
            transaction_id: {$ref: "#/components/schemas/Hash"}
            index: {type: integer}
            detail: {type: string, description: The reason for a rejection.}
    Permit:
      type: object
      required: [contract, function]
      additionalProperties: false
      description: One call that the operation's contract may make for you. It chooses the arguments that are *.
      properties:
        contract: {type: string}
        function: {type: string}
        arguments: {type: object, additionalProperties: {type: string}}
    Operation:
      type: object
      required: [contract, function]
      additionalProperties: false
      properties:
        contract: {type: string}
        function: {type: string}
        arguments: {type: object, additionalProperties: {type: string}}
        permits: {type: array, items: {$ref: "#/components/schemas/Permit"}}
    OperationList:
      type: object
      required: [operations]
      additionalProperties: false
      properties:
        operations: {type: array, minItems: 1, maxItems: 256, items: {$ref: "#/components/schemas/Operation"}}
    Results:
      type: object
      required: [results]
      properties:
        results: {type: array, description: One per operation., items: {$ref: "#/components/schemas/ReturnValue"}}
    BatchItem:
      type: object
      required: [contract]
      additionalProperties: false
      description: Names either a transaction or a query.
      properties:
        contract: {type: string}
        transaction: {type: string}
        query: {type: string}
        arguments: {type: object, additionalProperties: {type: string}}
        idempotency_key: {type: string, pattern: "^[ -~]{1,128}$"}
        min_height: {$ref: "#/components/schemas/Height"}
        token: {type: string, description: "Runs the item with this token instead of the request's."}
    BatchResult:
      type: object
      required: [item, status, body]
      properties:
        item: {type: integer, description: "The item's index in the request, from 0."}
        status: {type: integer, description: The status that a request of its own would have had.}
        body:
          anyOf:
            # Generated clients take the first schema that matches.
            - $ref: "#/components/schemas/Problem"
            - $ref: "#/components/schemas/Commit"
            - $ref: "#/components/schemas/QueryAnswer"
    ImportFile:
      type: object
      required: [file]
      additionalProperties: false
      properties:
        file: {type: string, contentEncoding: base64, description: "Up to 2,000 rows."}
        kind: {type: string, enum: [tickets, receipts], description: "Default: tickets."}
        encoding: {type: string, description: "Default: UTF-8."}
        decimal_separator: {type: string, enum: [point, comma], description: "Required if a number such as 1,234 is ambiguous."}
        columns:
          type: object
          additionalProperties: {type: string}
          description: By header, the columns that it supplies, separated by commas. An empty text ignores the header.
        constants: {type: object, additionalProperties: {type: string}, description: The values of absent columns.}
    ImportPlan:
      type: object
      required: [known_columns, required_columns, headers, rows, errors, totals]
      properties:
        known_columns: {type: array, items: {type: string}}
        required_columns: {type: array, items: {type: string}}
        headers: {type: array, items: {$ref: "#/components/schemas/ImportHeader"}}
        rows: {type: array, items: {$ref: "#/components/schemas/ImportRow"}, description: The valid rows.}
        errors: {type: array, items: {$ref: "#/components/schemas/ImportRowError"}}
        totals: {type: array, items: {$ref: "#/components/schemas/ImportTotal"}, description: Empty if there are errors.}
    ImportHeader:
      type: object
      required: [text, columns]
      properties: {text: {type: string}, columns: {type: array, items: {type: string}}}
    ImportRow:
      type: object
      required: [row, status, arguments, lot]
      properties:
        row: {type: integer, description: As a spreadsheet numbers it.}
        status: {type: string, enum: [absent, present], description: Whether the ledger has this ticket with equal values.}
        arguments: {type: object, additionalProperties: {type: string}, description: Those of issue_receipt.}
        lot: {type: object, additionalProperties: {type: string}, description: The result of get_lot once it is issued.}
    ImportRowError:
      type: object
      required: [row, column, message]
      properties: {row: {type: integer}, column: {type: string, description: Empty for the whole row.}, message: {type: string}}
    ImportTotal:
      type: object
      required: [site, commodity, unit, row_count, gross, tare, net]
      properties:
        site: {type: string}
        commodity: {type: string}
        unit: {type: string}
        row_count: {type: integer}
        gross: {type: string}
        tare: {type: string}
        net: {type: string}
    QueryAnswer:
      allOf:
        - $ref: "#/components/schemas/ReturnValue"
        - {type: object, required: [height], properties: {height: {$ref: "#/components/schemas/Height"}}}
    ReportPage:
      type: object
      required: [height]
      properties:
        height: {$ref: "#/components/schemas/Height"}
        next_cursor: {type: string, description: Absent on the last page. Earlier pages can be short.}
        start: {type: string, format: date-time, description: Only in daily_position. The start of its day.}
        end: {type: string, format: date-time, description: Only in daily_position. The start of the next day.}
    Session:
      type: object
      required: [organization, identity, read_only, expires, roles, roles_known, members, genesis_hash,
        height, connected, may_approve, former_members, suspended, may_transact]
      properties:
        suspended: {type: boolean, description: The caller's organization is suspended.}
        may_transact: {type: boolean, description: False if its suspension also stops its transactions.}
        height: {$ref: "#/components/schemas/Height"}
        connected: {type: boolean, description: A peer of the organization is reachable and current.}
        genesis_hash: {$ref: "#/components/schemas/Hash"}
        roles_known: {type: boolean, description: False until a peer has answered for the identity.}
        organization: {type: string}
        identity: {type: string}
        user: {type: string, description: The name that the OpenID provider has stated.}
        read_only: {type: boolean}
        may_approve: {type: boolean, description: The token can approve governance proposals.}
        expires: {type: string, format: date-time}
        roles: {type: array, items: {type: string}}
        members:
          type: array
          items:
            type: object
            required: [id, name, roles]
            properties: {id: {type: integer}, name: {type: string}, roles: {type: array, items: {type: string}}}
        former_members:
          type: array
          description: The name of each removed member, or its ID if a later member has taken the name.
          items: {type: string}
    Governance:
      type: object
      required: [configuration_number, governance_policy, members]
      properties:
        configuration_number: {type: string}
        governance_policy: {type: string}
        members:
          type: array
          items:
            type: object
            required: [name, roles, suspended, may_transact]
            properties:
              name: {type: string}
              roles: {type: array, items: {type: string}}
              suspended: {type: boolean}
              may_transact: {type: boolean}
              successor: {type: string}
    MembershipChange:
      type: object
      required: [change]
      additionalProperties: false
      properties:
        change: {type: string, enum: [suspend, reinstate, remove-organization, successor]}
        organization: {type: string, description: "The member. For successor, that of the caller's organization; omit it for none."}
        allow_transactions: {type: string, enum: ["true", "false"], description: Only for suspend.}
    ProposalFiles:
      type: object
      required: [proposal]
      description: The files of 'wuhollow config propose' and 'wuhollow config sign'.
      properties:
        proposal: {type: string, contentEncoding: base64}
        approvals: {type: array, items: {type: string, contentEncoding: base64}}
    Proposal:
      type: object
      required: [proposal, approvals, proposal_hash, configuration_number, governance_policy, difference,
        required, signed, state]
      properties:
        proposal: {type: string, contentEncoding: base64}
        approvals: {type: array, items: {type: string, contentEncoding: base64}, description: In the order of signed.}
        proposal_hash: {$ref: "#/components/schemas/Hash"}
        configuration_number: {type: string, description: The configuration that it installs.}
        governance_policy: {type: string}
        difference: {type: array, items: {type: string}, description: Every old value after - and new value after +.}
        required: {type: array, items: {type: string}, description: Who must approve besides the policy.}
        signed: {type: array, items: {type: string}}
        state: {type: string, enum: [pending, approved, applied, stale]}
        detail: {type: string, description: Why the approvals of a pending proposal do not suffice.}
        missing_count: {type: integer, description: "The fewest further approvals that can suffice, if the policy only counts members."}
    AppliedProposal:
      type: object
      required: [configuration_number, height]
      properties:
        configuration_number: {type: string}
        height: {$ref: "#/components/schemas/Height"}
    Network:
      type: object
      required: [genesis_hash, configuration_number, rules_version, ordering, orderer_quorum, nodes, halted_contracts]
      properties:
        genesis_hash: {$ref: "#/components/schemas/Hash"}
        configuration_number: {type: string}
        rules_version: {type: integer, description: The version of the validation rules in force.}
        ordering: {type: string}
        orderer_quorum: {type: integer}
        halted_contracts:
          type: array
          items: {type: string}
          description: The contracts whose policy the members with a serving peer do not satisfy.
        nodes:
          type: array
          items:
            type: object
            required: [name, role, organization, state]
            properties:
              name: {type: string}
              role: {type: string, enum: [peer, orderer]}
              organization: {type: string}
              state: {type: string, enum: [ready, recovering, down]}
              release: {type: string, description: Absent if the node does not answer.}
              max_rules_version: {type: integer, description: The highest version that its release implements.}
              warming_up:
                type: boolean
                description: True if the node serves, and its state is recovering only until its warm-up ends.
              height: {$ref: "#/components/schemas/Height"}
              commit_hash: {$ref: "#/components/schemas/Hash"}
    Sample:
      type: object
      required: [time, network_valid, committed, failed, p50_ms, p99_ms]
      properties:
        time: {type: string, format: date-time}
        network_valid:
          type: [integer, "null"]
          description: Valid transactions of all members. They are counted for 120 s after a request.
        committed: {type: integer, description: "Through this gateway, as are the following."}
        failed: {type: integer}
        p50_ms: {type: [number, "null"]}
        p99_ms: {type: [number, "null"]}
    Block:
      type: object
      required: [height, time, hash, previous_hash, commit_hash, configuration, size_bytes,
        transaction_count, invalid_count]
      properties:
        height: {$ref: "#/components/schemas/Height"}
        time: {type: string, format: date-time}
        hash: {$ref: "#/components/schemas/Hash"}
        previous_hash: {$ref: "#/components/schemas/Hash"}
        commit_hash: {$ref: "#/components/schemas/Hash"}
        configuration: {type: boolean}
        size_bytes: {type: integer, description: The size of the header and the payloads.}
        transaction_count: {type: integer}
        invalid_count: {type: integer}
    BlockPage:
      allOf:
        - $ref: "#/components/schemas/Block"
        - type: object
          required: [transactions]
          properties:
            transactions: {type: array, items: {$ref: "#/components/schemas/Transaction"}}
            next_index: {type: integer}
    Transaction:
      type: object
      required: [height, index, flag, explanation]
      properties:
        height: {$ref: "#/components/schemas/Height"}
        index: {type: integer}
        flag: {type: string, description: "VALID, or why the transaction changed nothing."}
        explanation: {type: string}
        content: {$ref: "#/components/schemas/TransactionContent"}
    Change:
      type: object
      required: [contract, key, kind]
      properties:
        contract: {type: string}
        key: {type: string}
        kind: {type: string, enum: [write, delete, add]}
        value:
          type: object
          additionalProperties: true
          description: The decoded record. For add, it names the record and has the delta in the units of arguments.
        value_base64: {type: string, description: "The record, if its contract does not decode it."}
        amount:
          type: [string, "null"]
          description: For add, the change in the smallest unit, such as cents. Null for a payment that your organization may not read.
    Preview:
      allOf:
        - $ref: "#/components/schemas/QueryAnswer"
        - type: object
          required: [changes, digest]
          properties:
            digest: {$ref: "#/components/schemas/Hash"}
            is_being_submitted: {type: boolean, description: "This gateway has lately had a transaction with this Preview-Digest, and knows no settled outcome of it."}
            changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
    FunctionCall:
      allOf:
        - $ref: "#/components/schemas/ReturnValue"
        - type: object
          required: [contract, function, arguments]
          properties:
            contract: {type: string}
            function: {type: string}
            arguments:
              type: object
              description: A secret argument is null unless your organization may read it.
              additionalProperties: {type: [string, "null"]}
            secret_arguments: {type: array, items: {type: string}, description: The names of the encrypted arguments.}
    ExecutedCall:
      allOf:
        - $ref: "#/components/schemas/FunctionCall"
        - type: object
          properties:
            index: {type: integer, description: Its index among the signed operations.}
            called_by: {type: integer, description: "Instead, the operation whose contract called it."}
    TransactionContent:
      allOf:
        - $ref: "#/components/schemas/FunctionCall"
        - type: object
          required: [transaction_id, organization, identity, changes, events]
          properties:
            transaction_id: {$ref: "#/components/schemas/Hash"}
            organization: {type: string}
            identity: {type: string}
            operations:
              type: array
              description: Every function that ran, if there are several. With several signed ones, contract and function are empty.
              items: {$ref: "#/components/schemas/ExecutedCall"}
            reference: {type: string}
            changes: {type: array, items: {$ref: "#/components/schemas/Change"}}
            events:
              type: array
              items:
                allOf:
                  - $ref: "#/components/schemas/ReturnValue"
                  - {type: object, required: [contract, name], properties: {contract: {type: string}, name: {type: string}}}
    Event:
      allOf:
        - $ref: "#/components/schemas/Position"
        - $ref: "#/components/schemas/TransactionContent"
        - type: object
          required: [cursor, time]
          properties: {cursor: {type: string}, time: {type: string, format: date-time}}

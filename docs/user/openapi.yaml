openapi: 3.1.0
info:
  title: storylog
  version: "1"
  description: Coordinators serve every path. Keepers and mergers serve /metrics, /healthz, /readyz and /v1.
servers:
  - url: http://127.0.0.1:7401
security:
  - {}
  - token: []

paths:
  /v1/chronicles/{chronicle}/stories/{story}/events:
    parameters: &story_path
      - $ref: "#/components/parameters/chronicle"
      - $ref: "#/components/parameters/story"
    post:
      operationId: appendEvents
      summary: Append one event, or an array or JSON Lines of events, optionally compressed with gzip
      parameters:
        - $ref: "#/components/parameters/format"
        - $ref: "#/components/parameters/kind_field"
        - $ref: "#/components/parameters/run_id_field"
        - $ref: "#/components/parameters/operation_id_field"
        - $ref: "#/components/parameters/occurred_at_field"
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - $ref: "#/components/schemas/NewEvent"
                - {type: array, items: {$ref: "#/components/schemas/NewEvent"}}
          application/x-ndjson:
            schema: {anyOf: [{$ref: "#/components/schemas/NewEvent"}, {description: "With format=raw, any JSON value."}]}
      responses:
        "200":
          description: One result per event, in input order. In a chunked response, later lines may be errors.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Acknowledgement"}}
            application/x-ndjson: {schema: {$ref: "#/components/schemas/AppendResult"}}
        "207":
          description: Some events are stored, and some failed.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/AppendResult"}}
        default: &error {$ref: "#/components/responses/Error"}
    get:
      operationId: replayStory
      summary: Read a time range of a story
      parameters: &replay_parameters
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/run_id"
        - $ref: "#/components/parameters/last"
        - $ref: "#/components/parameters/latest"
        - $ref: "#/components/parameters/operation_id"
        - $ref: "#/components/parameters/tier"
        - $ref: "#/components/parameters/skip_expired"
        - $ref: "#/components/parameters/skip_lost"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/field"
      responses: &replay_responses
        "200":
          description: One line per event, then the verdict. Without a verdict, the read has failed.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/Event"
                  - $ref: "#/components/schemas/Verdict"
                  - $ref: "#/components/schemas/Error"
        default: *error
  /v1/chronicles/{chronicle}/stories/{story}/summary:
    parameters: *story_path
    get:
      operationId: summarizeStory
      summary: Count a story's final events by group, with statistics of numeric fields
      parameters: &summary_parameters
        - $ref: "#/components/parameters/summary_field"
        - $ref: "#/components/parameters/group_by"
        - $ref: "#/components/parameters/bucket"
        - $ref: "#/components/parameters/silent_since"
        - $ref: "#/components/parameters/order_by"
        - $ref: "#/components/parameters/row_limit"
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/end"
        - $ref: "#/components/parameters/wait"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/run_id"
        - $ref: "#/components/parameters/tier"
        - $ref: "#/components/parameters/skip_expired"
        - $ref: "#/components/parameters/skip_lost"
        - $ref: "#/components/parameters/timeout"
      responses: &summary_responses
        "200":
          description: One line per row, then the verdict. Without a verdict, the read has failed.
          content:
            application/x-ndjson:
              schema:
                oneOf:
                  - $ref: "#/components/schemas/SummaryRow"
                  - $ref: "#/components/schemas/SummaryVerdict"
        default: *error
  /v1/chronicles/{chronicle}/stories/{story}/follow:
    parameters: *story_path
    get:
      operationId: followStory
      summary: Stream a story's events as they become final
      parameters: &follow_parameters
        - $ref: "#/components/parameters/start"
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/kind"
        - $ref: "#/components/parameters/run_id"
        - $ref: "#/components/parameters/skip_expired"
        - $ref: "#/components/parameters/skip_lost"
        - $ref: "#/components/parameters/timeout"
        - $ref: "#/components/parameters/field"
        - $ref: "#/components/parameters/last_event_id"
      responses: &follow_responses
        "200":
          description: >-
            Server-Sent Events whose ids are cursors. The data is an Event; for the type "progress", an object with
            complete_through, cursor and any new skipped_stories and lost_ranges; and for the type "error", an Error.
          content:
            text/event-stream: {schema: {type: string}}
        default: *error
  /v1/chronicles/{chronicle}/stories/{story}/claims:
    parameters: *story_path
    get:
      operationId: listClaims
      summary: Look up claims, or list all of them
      parameters:
        - $ref: "#/components/parameters/claim_id"
        - $ref: "#/components/parameters/claim_state"
        - $ref: "#/components/parameters/claim_limit"
        - $ref: "#/components/parameters/claim_after"
        - $ref: "#/components/parameters/timeout"
      responses:
        "200":
          description: The claims, in the order of the parameters, or else of their ids.
          content:
            application/json:
              schema:
                type: object
                required: [complete, complete_through, items]
                properties:
                  complete: {type: boolean}
                  complete_through: {type: string, description: The list reflects every claim call before this time.}
                  items: {type: array, items: {$ref: "#/components/schemas/ClaimStatus"}}
        default: *error
    post:
      operationId: claimId
      summary: Claim an operation id; one call wins
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [operation_id, owner]
              additionalProperties: false
              properties:
                operation_id: {type: string}
                owner: {type: string}
                lease: &lease {type: [string, number], description: "Seconds, or a duration such as 5m."}
                unchanged_since: {type: [string, integer], description: RFC 3339 or nanoseconds.}
                kinds: {type: array, items: {type: string}}
                run_ids: {type: array, items: {type: string}}
                pool: {type: string}
                limit: {type: integer}
                run_id: {type: string}
                payload: &claim_payload {description: "A string is stored as UTF-8, and any other value as its JSON text."}
                payload_base64: {type: string}
      responses:
        "200":
          description: This call won.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Claim"}}
        "409":
          description: The call lost, or the id belongs to an event that is not a claim.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/Claim"}, {$ref: "#/components/schemas/Error"}]}
        default: *error
  /v1/chronicles/{chronicle}/stories/{story}/claims/renew:
    parameters: *story_path
    post:
      operationId: renewClaim
      summary: Start a claim's lease again
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [operation_id, owner, generation]
              additionalProperties: false
              properties:
                operation_id: {type: string}
                owner: {type: string}
                generation: {type: integer}
                lease: *lease
      responses: &claim_update_responses
        "200":
          description: The claim after the call. A caller that does not hold it gets LEASE_LOST, with status 409.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ClaimStatus"}}
        default: *error
  /v1/chronicles/{chronicle}/stories/{story}/claims/release:
    parameters: *story_path
    post:
      operationId: releaseClaim
      summary: Make a claim free
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [operation_id, owner, generation]
              additionalProperties: false
              properties:
                operation_id: {type: string}
                owner: {type: string}
                generation: {type: integer}
      responses: *claim_update_responses
  /v1/chronicles/{chronicle}/stories/{story}/claims/finish:
    parameters: *story_path
    post:
      operationId: finishClaim
      summary: Store a claim's one result
      parameters:
        - $ref: "#/components/parameters/timeout"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [operation_id, owner, generation]
              additionalProperties: false
              properties:
                operation_id: {type: string}
                owner: {type: string}
                generation: {type: integer}
                result: *claim_payload
                result_base64: {type: string}
                kind: {type: string, description: Also stores the result as an event of this kind.}
      responses: *claim_update_responses
  /v1/chronicles/{chronicle}/stories/{story}:
    parameters: *story_path
    get:
      operationId: describeStory
      summary: The output of `storylog story describe`
      responses: &object_responses
        "200":
          description: Success.
          content:
            application/json: {schema: {type: object}}
        default: *error
  /v1/chronicles/{chronicle}/events:
    parameters: &chronicle_path
      - $ref: "#/components/parameters/chronicle"
    get:
      operationId: replayChronicle
      summary: Read a time range of all stories of a chronicle
      parameters: *replay_parameters
      responses: *replay_responses
  /v1/chronicles/{chronicle}/summary:
    parameters: *chronicle_path
    get:
      operationId: summarizeChronicle
      summary: Count the final events of all stories of a chronicle by group
      parameters: *summary_parameters
      responses: *summary_responses
  /v1/chronicles/{chronicle}/follow:
    parameters: *chronicle_path
    get:
      operationId: followChronicle
      summary: Stream a chronicle's events as they become final
      parameters: *follow_parameters
      responses: *follow_responses
  /v1/chronicles/{chronicle}/stories:
    parameters: *chronicle_path
    get:
      operationId: listStories
      summary: One page of `storylog story list`
      parameters:
        - $ref: "#/components/parameters/page_token"
      responses: &list_responses
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/List"}}
        default: *error
  /v1/chronicles/{chronicle}:
    parameters: *chronicle_path
    get:
      operationId: describeChronicle
      summary: The output of `storylog chronicle describe`
      responses: *object_responses
  /v1/chronicles/{chronicle}/quota:
    parameters: *chronicle_path
    post:
      operationId: setQuota
      summary: Change the given quotas, like `storylog chronicle set-quota`
      parameters:
        - $ref: "#/components/parameters/events_per_second"
        - $ref: "#/components/parameters/stored_bytes"
        - $ref: "#/components/parameters/story_count"
      responses: *object_responses
  /v1/chronicles:
    get:
      operationId: listChronicles
      summary: One page of `storylog chronicle list`
      parameters:
        - $ref: "#/components/parameters/page_token"
      responses: *list_responses
  /v1/logs:
    post:
      operationId: exportLogs
      summary: Append OpenTelemetry log records (OTLP/HTTP), optionally compressed with gzip
      parameters:
        - $ref: "#/components/parameters/default_story"
        - $ref: "#/components/parameters/export_timeout"
      requestBody:
        description: An ExportLogsServiceRequest of up to 64 MiB and a million records, and 1 GiB with the resource and scope of each.
        content: &otlp_content
          application/x-protobuf: {}
          application/json: {schema: {type: object}}
      responses:
        "200":
          description: An ExportLogsServiceResponse. Every record is stored, apart from those that partial_success counts.
          content: *otlp_content
        "503":
          description: A google.rpc.Status. Some records may be stored. Send the same request again.
          content: *otlp_content
        default:
          description: A google.rpc.Status. No record was stored.
          content: *otlp_content
  /v1/nodes:
    get: {operationId: listNodes, summary: The output of `storylog node list`, responses: *list_responses}
  /v1/status:
    get:
      operationId: getStatus
      summary: The output of `storylog status`
      parameters:
        - $ref: "#/components/parameters/health_wait"
      responses: *object_responses
  /v1/tokens:
    get: {operationId: listTokens, summary: The output of `storylog token list`, responses: *object_responses}
  /v1/upgrade:
    get: {operationId: getUpgradeStatus, summary: The output of `storylog upgrade status`, responses: *object_responses}
  /v1:
    get: {operationId: listRoutes, summary: The routes of this node, security: [], responses: *object_responses}
  /healthz:
    get: {operationId: checkHealth, summary: The process runs, security: [], responses: *object_responses}
  /readyz:
    get: {operationId: checkReadiness, summary: The role serves requests, security: [], responses: *object_responses}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses: &text_responses
        "200":
          description: Success.
          content:
            text/*: {schema: {type: string}}
        default: *error
  /:
    get: {operationId: getPage, summary: The status page, security: [], responses: *text_responses}
  /status.js:
    get: {operationId: getPageScript, summary: The status page's script, security: [], responses: *text_responses}
  /status.css:
    get: {operationId: getPageStyle, summary: The status page's style, security: [], responses: *text_responses}
  /ui:
    get: {operationId: getRunPage, summary: The page of runs and events, security: [], responses: *text_responses}
  /ui/{file}:
    parameters: [{name: file, in: path, required: true, schema: {type: string}}]
    get: {operationId: getRunPageFile, summary: A script or style of that page, security: [], responses: *text_responses}

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Required if the cluster uses TLS.}

  parameters:
    chronicle: {name: chronicle, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    story: {name: story, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    start:
      name: start
      in: query
      description: RFC 3339, integer nanoseconds, now or now-5m. The default is the oldest retained time.
      schema: {type: string}
    end: {name: end, in: query, description: "Exclusive, in the forms of start.", schema: {type: string, default: now}}
    wait:
      name: wait
      in: query
      description: Waits for the range to close, if it is due to within this time.
      schema: {type: string, default: 5s}
    health_wait:
      name: wait
      in: query
      description: Answers as soon as the cluster is healthy, or after this time.
      schema: {type: string, default: 0s}
    claim_state:
      {name: state, in: query, schema: {type: array, items: &claim_state {enum: [free, held, expired, finished]}}}
    claim_limit: {name: limit, in: query, description: Only the first this many claims., schema: {type: integer}}
    claim_after: {name: after, in: query, description: Only higher ids., schema: {type: string}}
    claim_id: {name: operation_id, in: query, schema: {type: array, items: {type: string}}}
    kind: {name: kind, in: query, schema: &strings {type: array, items: {type: string}}}
    run_id: {name: run_id, in: query, schema: *strings}
    tier: {name: tier, in: query, description: Reads only this tier., schema: {enum: [keeper, merged, archive]}}
    skip_expired: {name: skip_expired, in: query, schema: {type: boolean, default: false}}
    skip_lost:
      name: skip_lost
      in: query
      description: Returns the surviving events of lost ranges, and lists the ranges, instead of DATA_LOSS.
      schema: {type: boolean, default: false}
    last:
      name: last
      in: query
      description: Only the last this many events. last, latest and operation_id exclude each other.
      schema: {type: integer, minimum: 1, maximum: 1000000}
    latest:
      name: latest
      in: query
      description: Only the last event of each story, run id and kind.
      schema: {type: boolean, default: false}
    operation_id: {name: operation_id, in: query, description: Only the events with these ids., schema: *strings}
    timeout:
      name: timeout
      in: query
      description: How long to retry unavailable nodes. The default is 10s, and 60s for a follow.
      schema: {type: string}
    field:
      name: field
      in: query
      description: Reduces each payload to a JSON object with the members at these paths, such as eval.loss.
      schema: &paths {type: array, maxItems: 32, items: {type: string}}
    summary_field: {name: field, in: query, description: Paths of numeric members of JSON payloads., schema: *paths}
    group_by: {name: group_by, in: query, schema: {type: array, items: {enum: [story, run_id, kind]}}}
    bucket:
      name: bucket
      in: query
      description: Also groups by intervals of this duration, which are aligned to the Unix epoch.
      schema: {type: string}
      example: 10m
    silent_since:
      name: silent_since
      in: query
      description: Only the groups whose last event precedes this time, in the forms of start.
      schema: {type: string}
    order_by:
      name: order_by
      in: query
      description: A member of the rows, or a field and a statistic. A leading - sorts in descending order.
      schema: {type: string}
      example: -score.max
    row_limit: {name: limit, in: query, description: Only the first this many rows., schema: {type: integer, minimum: 1}}
    format: {name: format, in: query, description: "With raw, each line is a payload.", schema: {enum: [event, raw], default: event}}
    kind_field: {name: kind_field, in: query, description: &member_path "With format=raw, the path of a member.", schema: {type: string}}
    run_id_field: {name: run_id_field, in: query, description: *member_path, schema: {type: string}}
    operation_id_field: {name: operation_id_field, in: query, description: *member_path, schema: {type: string}}
    occurred_at_field: {name: occurred_at_field, in: query, description: *member_path, schema: {type: string}}
    default_story:
      name: story
      in: query
      description: CHRONICLE/STORY, for the records without the attribute storylog.story.
      schema: {type: string}
    export_timeout: {name: timeout, in: query, description: How long to retry each record., schema: {type: string, default: 5s}}
    cursor: {name: cursor, in: query, description: Resumes at this cursor., schema: {type: string}}
    last_event_id: {name: Last-Event-ID, in: header, description: Overrides start and cursor., schema: {type: string}}
    events_per_second: {name: events_per_second, in: query, schema: {type: integer, minimum: 1}}
    stored_bytes: {name: stored_bytes, in: query, schema: {type: string}, example: 50TB}
    story_count: {name: story_count, in: query, schema: {type: integer, minimum: 0}}
    page_token: {name: page_token, in: query, description: A previous next_page_token., schema: {type: string}}

  responses:
    Error:
      description: The request failed. An append returns one such line per event.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Error"}}

  schemas:
    Name: {type: string, minLength: 1, description: Up to 128 bytes of UTF-8 without / or control characters.}
    Timestamp: {type: string, format: date-time, examples: ["2027-01-08T01:02:03.000000004Z"]}
    NewEvent:
      type: object
      additionalProperties: false
      oneOf: [{required: [payload]}, {required: [payload_base64]}]
      properties:
        payload: {description: Up to 1 MiB. A value that is not a string is stored as its JSON text.}
        payload_base64: {type: string, contentEncoding: base64}
        kind: &optional_string {type: [string, "null"]}
        run_id: *optional_string
        operation_id: *optional_string
        timestamp: {type: [string, integer, "null"], description: Assigned by the keeper if absent.}
        occurred_at:
          type: [string, integer, "null"]
          description: When the event happened; by default, when the server reads it. It affects no order, verdict or duplicate check.
        story: {type: string, description: Must match the path.}
    Acknowledgement:
      type: object
      required: [timestamp, operation_id, duplicate]
      properties:
        timestamp: &timestamp {$ref: "#/components/schemas/Timestamp"}
        operation_id: {type: string}
        duplicate: {type: boolean}
    AppendResult:
      oneOf: [{$ref: "#/components/schemas/Acknowledgement"}, {$ref: "#/components/schemas/Error"}]
    Event:
      type: object
      required: [timestamp, story, operation_id, kind, run_id]
      properties:
        timestamp: *timestamp
        story: {type: string}
        operation_id: {type: string}
        kind: *optional_string
        run_id: *optional_string
        occurred_at: {type: string, format: date-time, description: "Absent in the events of claims, and of releases before 0.5.0."}
        payload: {type: string}
        payload_base64: {type: string, contentEncoding: base64, description: Replaces a payload that is not UTF-8.}
        provisional: {const: true}
    Verdict:
      type: object
      required: [verdict, start, end, complete_through, closes_at]
      properties:
        verdict: {enum: [complete, incomplete]}
        start: *timestamp
        end: *timestamp
        complete_through: *timestamp
        closes_at: {oneOf: [*timestamp, {type: "null"}]}
        overdue_keepers: *strings
        skipped_stories: *strings
        lost_ranges: &lost_ranges
          type: array
          items:
            type: object
            required: [story, start, end]
            properties: {story: {type: string}, start: *timestamp, end: *timestamp}
    SummaryRow:
      type: object
      description: The first four members are present only if the summary is grouped by them.
      required: [count, first_timestamp, last_timestamp, fields]
      properties:
        story: {type: string}
        run_id: *optional_string
        kind: *optional_string
        bucket_start: *timestamp
        count: {type: integer}
        first_timestamp: *timestamp
        last_timestamp: *timestamp
        fields:
          type: object
          additionalProperties:
            type: object
            required: [count, first, last, min, max, sum]
            properties:
              count: {type: integer}
              first: &optional_number {type: [number, "null"]}
              last: *optional_number
              min: *optional_number
              max: *optional_number
              sum: {type: [number, "null"], description: Null if it exceeds the range of a double.}
    SummaryVerdict:
      allOf:
        - $ref: "#/components/schemas/Verdict"
        - type: object
          required: [row_count]
          properties: {row_count: {type: integer, description: The number of rows before limit.}}
    ClaimStatus:
      type: object
      required: [operation_id, state, owner, generation, timestamp, expires_at, run_id, complete]
      properties:
        operation_id: {type: string}
        state: *claim_state
        owner: *optional_string
        generation: {type: integer}
        timestamp: {oneOf: [*timestamp, {type: "null"}]}
        expires_at: {oneOf: [*timestamp, {type: "null"}]}
        run_id: *optional_string
        payload: *optional_string
        payload_base64: {type: string}
        result: *optional_string
        result_base64: {type: string}
        complete: {type: boolean}
    Claim:
      allOf:
        - $ref: "#/components/schemas/ClaimStatus"
        - type: object
          required: [won, stale, pool_full]
          properties: {won: {type: boolean}, stale: {type: boolean}, pool_full: {type: boolean}}
    List:
      type: object
      required: [items]
      properties: {items: {type: array, items: {type: object}}, next_page_token: *optional_string}
    Error:
      type: object
      required: [error, message]
      properties:
        error:
          enum: [OUTSIDE_ACCEPTANCE_WINDOW, OPERATION_ID_CONFLICT, OUTCOME_UNKNOWN, OVERLOADED, UNAVAILABLE, NOT_FOUND,
                 EXPIRED, DATA_LOSS, INVALID_ARGUMENT, UNAUTHENTICATED, PERMISSION_DENIED, LEASE_LOST, QUOTA_EXCEEDED,
                 INCOMPATIBLE_VERSION]
        message: {type: string}
        operation_id: {type: string}
        timestamp: *timestamp
        line: {type: integer}
        lost_ranges: *lost_ranges

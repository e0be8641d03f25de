/** The schemas of /openapi.json, for the type annotations of the console and the tests. */
type Schemas = import("../../../target/api.js").components["schemas"];
type Content = Node | string | undefined | false;
type TextValues = Record<string, string | undefined>;

/** What a page of the console is rendered from. */
interface PageContext {
  session: Schemas["Session"];
  parameters: TextValues;
  /** The time to which expiry and maturity refer. */
  timeMs: number;
  /** Aborted when the user leaves the page. */
  signal: AbortSignal;
  operations: import("../../main/resources/console/transactions/operations.js").Operations;
}

/** The parts of the OpenAPI document from which forms are built. */
interface FieldSchema {
  description?: string;
  format?: string;
  enum?: string[];
  "x-member"?: string;
  "x-secret"?: boolean;
}
interface OpenApiOperation {
  summary: string;
  "x-role"?: string;
  parameters: { name?: string; required?: boolean; schema?: FieldSchema }[];
  responses: Record<string, { content: Record<string, { schema: ObjectSchema }> }>;
  requestBody: {
    content: {
      "application/json": {
        schema: { properties: Record<string, FieldSchema>; required: string[] };
      };
    };
  };
}
interface ObjectSchema {
  $ref?: string;
  allOf?: ObjectSchema[];
  anyOf?: ObjectSchema[];
  items?: ObjectSchema;
  required?: string[];
  properties?: Record<string, ObjectSchema>;
}
interface OpenApiDocument {
  components: { schemas: Record<string, ObjectSchema> };
  paths: Record<string, { get?: OpenApiOperation; post?: OpenApiOperation }>;
}

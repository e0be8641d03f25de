# Annotations for the gateway's OpenAPI document; docs/reference/gateway.md describes the format.
parameters:
  public_key: {description: Ed25519 key in hexadecimal.}
  roles: {description: Separated by commas.}
  limits:
    description: >-
      none, or any of functions=F,... amount_limit=A approval_above=A, separated by spaces.
      Without it, an identity keeps its limits.
  request: {description: The encrypted request that a peer has issued.}
functions:
  request_approval: {summary: "Store an approval request, as the gateway does by itself", role: none, required: [request]}
  get_approval: {summary: An approval request, required: [id], result: {$ref: "#/components/schemas/Approval"}}
  list_approvals:
    summary: The pending approval requests, oldest first
    result:
      type: object
      required: [approvals]
      properties:
        approvals: {type: array, items: {$ref: "#/components/schemas/Approval"}}
        next_after: {type: string, description: Can also follow an empty page.}
  enroll: {summary: Enroll an identity, role: admin, required: [name, public_key]}
  revoke: {summary: Revoke an identity, role: admin, required: [name]}
  get_identity: {summary: An identity, required: [name], result: {$ref: "#/components/schemas/Identity"}}
  list_identities:
    summary: An organization's identities
    result:
      type: object
      required: [identities]
      properties:
        identities: {type: array, items: {$ref: "#/components/schemas/Identity"}}
        next_after: {type: string}
schemas:
  Identity:
    type: object
    required: [name, public_key, revoked, roles]
    properties:
      name: {type: string}
      public_key: {type: string}
      revoked: {type: boolean}
      roles: {type: array, items: {type: string}}
      limits: {type: string, description: Only the identity's own member reads them.}
  Approval:
    type: object
    required: [id, status, requester, reference, amount, expires, is_atomic, calls]
    properties:
      id: {type: string}
      status: {type: string, enum: [pending, approved, declined, rejected, superseded, expired, void]}
      requester: {type: string}
      reference: {type: string, description: The requester's Idempotency-Key.}
      amount: {type: string, description: "What counts against limits, in major units."}
      expires: {type: string, format: date-time}
      is_atomic: {type: boolean}
      decided_by: {type: string}
      transaction_id: {type: string}
      calls:
        type: array
        items:
          type: object
          required: [contract, function, is_permit, arguments]
          properties:
            contract: {type: string}
            function: {type: string}
            is_permit: {type: boolean}
            arguments: {type: object, additionalProperties: {type: string}}

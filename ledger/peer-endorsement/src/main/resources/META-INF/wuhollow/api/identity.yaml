# Annotations for the gateway's OpenAPI document; docs/gateway.md describes the format.
parameters:
  public_key: {description: Ed25519 key in hexadecimal.}
  roles: {description: Separated by commas.}
functions:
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

import { generateKeyPairSync, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import Provider from "oidc-provider";

export const CLIENT = { client_id: "console", client_secret: "a secret: with+symbols" };
export const API_AUDIENCE = "urn:ledger";
const GROUPS_BY_USER: Record<string, string[]> = {
  clerk: ["staff", "traders"],
  admin: ["traders"],
  unenrolled: ["traders"],
  faulty: ["traders"],
  reader: ["auditors"],
  outsider: ["staff"],
};

/** An OpenID provider on loopback, whose development page accepts any password. */
export class TestProvider {
  /** Of the ID tokens that it issues from now on. */
  tokenLifetimeS = 600;
  refreshCount = 0;
  readonly issuer: string;
  readonly #consoleUrl: string;
  readonly #server = createServer((request, response) => this.#handler(request, response));
  #handler: RequestListener = () => {};

  constructor(issuer: string, consoleUrl: string) {
    this.issuer = issuer;
    this.#consoleUrl = consoleUrl;
    this.rotateKey();
  }

  async start() {
    await once(this.#server.listen(Number(new URL(this.issuer).port), "127.0.0.1"), "listening");
  }

  stop() {
    this.#server.close();
    this.#server.closeAllConnections();
  }

  /** Signs with a new key, and withdraws the old one. */
  rotateKey() {
    const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });
    const provider = new Provider(this.issuer, {
      jwks: { keys: [{ ...privateKey.export({ format: "jwk" }), kid: randomUUID() }] },
      clients: [
        {
          ...CLIENT,
          grant_types: ["authorization_code", "refresh_token", "client_credentials"],
          redirect_uris: [this.#consoleUrl],
          post_logout_redirect_uris: [this.#consoleUrl],
        },
      ],
      claims: { openid: ["sub", "groups"] },
      pkce: { required: () => true },
      findAccount: (_, sub) => ({
        accountId: sub,
        claims: () => ({ sub, groups: GROUPS_BY_USER[sub] }),
      }),
      issueRefreshToken: () => true,
      ttl: { IdToken: () => this.tokenLifetimeS },
      features: {
        clientCredentials: { enabled: true },
        resourceIndicators: {
          getResourceServerInfo: (_, audience) => ({
            scope: "",
            audience,
            accessTokenFormat: "jwt",
          }),
        },
      },
    });
    provider.on("grant.success", (context) => {
      this.refreshCount += context.oidc.params?.grant_type === "refresh_token" ? 1 : 0;
    });
    // Its pages would load a font from another host.
    provider.use(async (context, next) => {
      await next();
      context.set("Content-Security-Policy", "style-src 'none'; font-src 'none'");
    });
    this.#handler = provider.callback();
  }

  /** Returns a program's access token for `resource`. */
  async fetchAccessToken(resource: string): Promise<string> {
    const credentials = `${CLIENT.client_id}:${encodeURIComponent(CLIENT.client_secret)}`;
    const response = await fetch(`${this.issuer}/token`, {
      method: "POST",
      headers: { Authorization: `Basic ${btoa(credentials)}` },
      body: new URLSearchParams({ grant_type: "client_credentials", resource }),
    });
    return (await response.json()).access_token;
  }
}

import { fetchJson, isAccessDenied } from "./api.js";
import { deleteToken, hasToken } from "./credentials.js";
import { fetchAllowedFunctions } from "./session.js";
import { createBrand } from "./shell/brand.js";
import { finishCompanySignIn } from "./shell/company-sign-in.js";
import { showConsole } from "./shell/layout.js";
import { showSignIn, signOut } from "./shell/sign-in.js";
import { suppressRepeatedClicks } from "./ui/confirmation.js";
import { createButton, createElement } from "./ui/dom.js";
import { createAlert, createPlaceholder } from "./ui/widgets.js";

async function startSession() {
  document.body.replaceChildren(createPlaceholder("Signing in…"));
  try {
    /** @type {Schemas["Session"]} */
    const session = await fetchJson("/v1/session");
    showConsole(session, await fetchJson("/openapi.json"), await fetchAllowedFunctions(session));
  } catch (error) {
    if (isAccessDenied(error)) {
      deleteToken();
      showSignIn(startSession, error);
    } else {
      document.body.replaceChildren(
        createElement(
          "div",
          { class: "card sign-in" },
          createBrand(),
          createAlert(error),
          createButton("Try again", startSession, "primary"),
          createButton("Sign out", signOut),
        ),
      );
    }
  }
}

suppressRepeatedClicks();
finishCompanySignIn().then(
  () => (hasToken() ? startSession() : showSignIn(startSession)),
  (error) => showSignIn(startSession, error),
);

import { deleteToken, isProviderToken, saveToken } from "../credentials.js";
import { createButton, createElement } from "../ui/dom.js";
import { createAlert, createCode } from "../ui/widgets.js";
import { createBrand } from "./brand.js";
import { endCompanySession, findProvider, startCompanySignIn } from "./company-sign-in.js";

/** @param {() => void} handleToken @param {unknown} [error] */
export function showSignIn(handleToken, error) {
  const input = createElement("input", {
    type: "password",
    required: true,
    autocomplete: "off",
    pattern: "\\s*whl_\\w+\\s*",
    title: "A token starts with whl_",
  });
  const form = createElement(
    "form",
    { class: "card sign-in" },
    createBrand(),
    createElement("label", {}, createElement("span", {}, "Token"), input),
    createElement(
      "small",
      {},
      "Your administrator creates one with ",
      createCode("wuhollow token create"),
      ".",
    ),
    error !== undefined && createAlert(error),
    createElement("button", { class: "primary" }, "Sign in"),
  );
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    deleteToken();
    saveToken(input.value.trim());
    handleToken();
  });
  document.body.replaceChildren(form);
  input.focus();
  offerCompanySignIn(form);
}

/** @param {HTMLElement} form */
async function offerCompanySignIn(form) {
  /** @param {unknown} error */
  const showError = (error) => form.firstChild?.after(createAlert(error));
  const provider = await findProvider().catch(showError);
  if (provider) {
    const start = () => startCompanySignIn(provider).catch(showError);
    const button = createButton("Use your company account", start, "primary");
    form.firstChild?.after(button);
    form.lastElementChild?.classList.remove("primary");
    button.focus();
  }
}

export function signOut() {
  if (isProviderToken()) {
    endCompanySession();
    return;
  }
  deleteToken();
  location.reload();
}

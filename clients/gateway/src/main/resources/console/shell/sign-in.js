import { deleteToken, saveToken } from "../api.js";
import { createElement } from "../ui/dom.js";
import { createAlert, createCode } from "../ui/widgets.js";
import { createBrand } from "./brand.js";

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
    saveToken(input.value.trim());
    handleToken();
  });
  document.body.replaceChildren(form);
  input.focus();
}

export function signOut() {
  deleteToken();
  location.reload();
}

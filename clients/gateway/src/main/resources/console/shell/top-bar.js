import { describeAccess } from "../session.js";
import { buildPageUrl, createButton, createElement } from "../ui/dom.js";
import { signOut } from "./sign-in.js";

/** @param {Schemas["Session"]} session */
export function createTopBar(session) {
  const input = createElement("input", {
    type: "search",
    required: true,
    "aria-label": "Search",
    placeholder: "Find a serial, ticket, shipment, loan, credit, block or transaction",
  });
  const search = createElement("form", {}, input);
  search.addEventListener("submit", (event) => {
    event.preventDefault();
    location.hash = buildPageUrl("search", { text: input.value.trim() });
    search.reset();
  });
  return createElement(
    "div",
    { class: "top-bar" },
    search,
    createElement(
      "div",
      { class: "stack" },
      createElement("strong", {}, `${describeCaller(session)} of ${session.organization}`),
      createElement("small", {}, describeAccess(session)),
    ),
    createButton("Sign out", signOut),
  );
}

/** @param {Schemas["Session"]} session */
function describeCaller({ user, identity }) {
  return user === undefined || user === identity ? identity : `${user} as ${identity}`;
}

import { createElement } from "../ui/dom.js";

export function createBrand() {
  return createElement(
    "div",
    { class: "brand" },
    createElement("img", { src: "icon.svg", alt: "" }),
    "Wuhollow Ledger",
  );
}

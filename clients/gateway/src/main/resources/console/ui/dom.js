// All text enters the page as text nodes. The Content-Security-Policy forbids HTML strings.

/** @typedef {Record<string, string | number | boolean | undefined>} Attributes */

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Attributes} attributes
 * @param {Content[]} children
 */
export function createElement(tag, attributes = {}, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

/**
 * @param {keyof SVGElementTagNameMap} tag
 * @param {Attributes} attributes
 * @param {Content[]} children
 */
export function createSvgElement(tag, attributes = {}, ...children) {
  return fillElement(
    document.createElementNS("http://www.w3.org/2000/svg", tag),
    attributes,
    children,
  );
}

/**
 * @template {Element} Target
 * @param {Target} element
 * @param {Attributes} attributes
 * @param {Content[]} children
 */
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
  element.append(...children.filter((child) => child !== undefined && child !== false));
  return element;
}

/** @param {string} label @param {() => void} handleClick */
export function createButton(label, handleClick, className = "") {
  const button = createElement("button", { type: "button", class: className }, label);
  button.addEventListener("click", handleClick);
  return button;
}

/** @param {TextValues} values */
export function encodeQuery(values) {
  return new URLSearchParams(
    Object.entries(values).flatMap(([name, value]) => (value === undefined ? [] : [[name, value]])),
  )
    .toString()
    .replaceAll("+", "%20");
}

/** @param {string} page @param {TextValues} parameters */
export function buildPageUrl(page, parameters = {}) {
  const query = encodeQuery(parameters);
  return query ? `#${page}?${query}` : `#${page}`;
}

/** @param {string} label @param {string} page @param {TextValues} parameters */
export function createLink(label, page, parameters = {}) {
  return createElement("a", { href: buildPageUrl(page, parameters) }, label);
}

/** @param {Node[]} nodes */
export function joinText(nodes) {
  return nodes.map((node) => node.textContent).join("");
}

/** @param {Element} parent @param {Content[]} children */
export function replaceContent(parent, ...children) {
  parent.replaceChildren(...children.flatMap((child) => child || []));
}

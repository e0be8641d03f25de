import { createElement } from "./dom.js";
import { formatLabel } from "./format.js";

/** @typedef {{name: string, schema: FieldSchema, isRequired: boolean, value: string | undefined}} Field */

/**
 * The prefilled text of an input, and what the input shows for it, which lacks line breaks.
 * @type {WeakMap<Element, {text: string, shownText: string}>}
 */
const prefillsByInput = new WeakMap();

/** @param {Field} field @param {Schemas["Session"]} session @param {boolean} isFilter */
export function createField({ name, schema, isRequired, value }, session, isFilter) {
  const choices = schema.enum ?? listMembers(session, schema["x-member"]);
  const attributes = { name, required: isRequired };
  const type = schema.format === "date-time" ? "datetime-local" : (schema.format ?? "text");
  const control = choices
    ? createElement(
        "select",
        attributes,
        ...["", ...choices].map((choice) => createElement("option", { value: choice }, choice)),
      )
    : createElement("input", { ...attributes, type, autocomplete: "off" });
  control.value = value ?? "";
  if (control.type === "text" && value && !isFilter) {
    prefillsByInput.set(control, { text: String(value), shownText: control.value });
  }
  return createElement(
    "label",
    {},
    createElement("span", { class: !isFilter && !isRequired && "optional" }, formatLabel(name)),
    control,
    !isFilter && schema.description && createElement("small", {}, schema.description),
  );
}

/**
 * Returns the fields that are filled in. Times are entered in the browser's time zone. Text
 * is trimmed, unless it is still the prefilled one, which the contract may compare with a record's.
 * @param {HTMLFormElement} form
 */
export function readFields(form) {
  /** @type {Record<string, string>} */
  const values = {};
  for (const control of form.elements) {
    const isField = control instanceof HTMLInputElement || control instanceof HTMLSelectElement;
    if (isField && control.name && !control.disabled) {
      const prefill = prefillsByInput.get(control);
      const text = prefill?.shownText === control.value ? prefill.text : control.value.trim();
      if (text !== "") {
        values[control.name] =
          control.type === "datetime-local" ? new Date(control.value).toISOString() : text;
      }
    }
  }
  return values;
}

/** @param {Schemas["Session"]} session @param {string | undefined} role */
export function listMembers(session, role) {
  return role === undefined
    ? undefined
    : session.members
        .filter((member) => role === "any" || member.roles.includes(role))
        .map((member) => member.name);
}

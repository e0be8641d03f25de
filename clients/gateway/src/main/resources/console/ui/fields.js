import { createElement } from "./dom.js";
import { formatLabel, TIME_ZONE } from "./format.js";
import { createSecret, SECRET_NOTE } from "./widgets.js";

/** @typedef {{name: string, schema: FieldSchema, isRequired: boolean, value: string | undefined}} Field */

/**
 * The prefilled text of an input, and what the input shows for it, which lacks line breaks.
 * @type {WeakMap<Element, {text: string, shownText: string}>}
 */
const prefillsByInput = new WeakMap();

/** @param {Field} field @param {Schemas["Session"]} session @param {boolean} isFilter */
export function createField({ name, schema, isRequired, value }, session, isFilter) {
  const role = schema["x-member"];
  const options =
    schema.enum?.map(createOption) ?? (role && createMemberOptions(session, role, value, isFilter));
  const attributes = { name, required: isRequired };
  const type = schema.format === "date-time" ? "datetime-local" : (schema.format ?? "text");
  const control = options
    ? createElement("select", attributes, createOption(""), ...options)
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
    schema["x-secret"] && createElement("small", {}, createSecret(SECRET_NOTE)),
    !isFilter &&
      type === "datetime-local" &&
      createElement("small", {}, `Time zone: ${TIME_ZONE}.`),
    !isFilter && schema.description && createElement("small", {}, schema.description),
  );
}

/** @param {string} value */
export function createOption(value) {
  return createElement("option", { value }, value);
}

/**
 * Records outlast roles and memberships, so the other members and `value` can be selected too.
 * Only reads accept a former member.
 * @param {Schemas["Session"]} session @param {string} role @param {string | undefined} value
 * @param {boolean} isFilter
 */
function createMemberOptions(session, role, value, isFilter) {
  const names = listMembers(session, role) ?? [];
  const allNames = new Set([
    ...session.members.map(({ name }) => name),
    ...(isFilter ? session.former_members : []),
    ...(value ? [value] : []),
  ]);
  const otherOptions = [...allNames].filter((name) => !names.includes(name)).map(createOption);
  return [
    ...names.map(createOption),
    ...(otherOptions.length > 0
      ? [createElement("optgroup", { label: "Others" }, ...otherOptions)]
      : []),
  ];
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

/** @param {HTMLFormElement} form @param {string} name */
export function findControl(form, name) {
  const control = form.elements.namedItem(name);
  return control instanceof HTMLInputElement || control instanceof HTMLSelectElement
    ? control
    : undefined;
}

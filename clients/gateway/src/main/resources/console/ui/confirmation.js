import { createButton } from "./dom.js";

/** The usual double-click interval. */
const CONFIRMATION_DELAY_MS = 500;

/** The first click can put another button under the pointer. Sort buttons stay where they are. */
export function suppressRepeatedClicks() {
  addEventListener(
    "click",
    (event) => {
      if (
        event.detail > 1 &&
        event.target instanceof Element &&
        event.target.matches("button:not(th *)")
      ) {
        event.preventDefault();
        event.stopPropagation();
      }
    },
    { capture: true },
  );
}

/**
 * Returns a button that signs. It starts disabled, because a browser does not count every second
 * click or tap as a repeat.
 * @param {string} label @param {() => void} handleClick
 */
export function createConfirmationButton(label, handleClick, className = "primary") {
  const button = createButton(label, handleClick, className);
  button.disabled = true;
  setTimeout(() => button.removeAttribute("disabled"), CONFIRMATION_DELAY_MS);
  return button;
}

/**
 * Lets Tab reach the button after `element`. That button never gets the focus by itself, or an Enter
 * that was meant for something else would sign.
 * @param {HTMLElement} element
 */
export function focusBeforeConfirmation(element) {
  element.tabIndex = -1;
  element.focus({ preventScroll: true });
  element.parentElement?.scrollIntoView({ block: "nearest" });
}

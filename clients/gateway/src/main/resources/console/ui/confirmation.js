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
export function createConfirmationButton(label, handleClick) {
  const button = createButton(label, handleClick, "primary");
  button.disabled = true;
  setTimeout(() => button.removeAttribute("disabled"), CONFIRMATION_DELAY_MS);
  return button;
}

/** Lets Enter confirm, but not the key press that asked for the review. @param {HTMLButtonElement} button from `createConfirmationButton` */
export function focusWhenEnabled(button) {
  const focusedElement = document.activeElement;
  button.scrollIntoView({ block: "nearest" });
  button.addEventListener("keydown", (event) => event.repeat && event.preventDefault());
  setTimeout(
    () => document.activeElement === focusedElement && button.focus(),
    CONFIRMATION_DELAY_MS,
  );
}

import { createAlert } from "./widgets.js";

/**
 * Resolves after the first update. A failure replaces the content of `container`.
 * @param {AbortSignal} signal @param {number} intervalMs @param {Element} container
 * @param {() => Promise<void>} updateView
 */
export async function startPolling(signal, intervalMs, container, updateView) {
  if (!signal.aborted) {
    await updateView().catch((error) => container.replaceChildren(createAlert(error)));
    setTimeout(() => startPolling(signal, intervalMs, container, updateView), intervalMs);
  }
}

import { createElement } from "./dom.js";

/** @param {string} name @param {Blob} content */
export function downloadFile(name, content) {
  const url = URL.createObjectURL(content);
  createElement("a", { href: url, download: name }).click();
  URL.revokeObjectURL(url);
}

/** @param {Blob} file */
export async function readBase64(file) {
  const bytes = new Uint8Array(await file.arrayBuffer());
  return btoa(Array.from(bytes, (byte) => String.fromCharCode(byte)).join(""));
}

/** @param {string} name @param {string} base64 */
export function downloadBase64(name, base64) {
  const bytes = Uint8Array.from(atob(base64), (character) => character.charCodeAt(0));
  downloadFile(name, new Blob([bytes], { type: "application/octet-stream" }));
}

/** @param {string} label @param {(files: File[]) => void} handleFiles */
export function createFileChooser(label, handleFiles, isMultiple = true) {
  const input = createElement("input", { type: "file", multiple: isMultiple });
  input.addEventListener("change", () => {
    const files = [...(input.files ?? [])];
    // Choosing a file of the same name again must count as a change.
    input.value = "";
    if (files.length > 0) {
      handleFiles(files);
    }
  });
  return createElement("label", {}, createElement("span", {}, label), input);
}

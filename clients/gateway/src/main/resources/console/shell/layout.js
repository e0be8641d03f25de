import { fetchJson, isAccessDenied } from "../api.js";
import { describePosition, fetchListTimeMs } from "../lists/as-of.js";
import { Operations } from "../transactions/operations.js";
import { createSubmissionList } from "../transactions/submission-list.js";
import { Submissions } from "../transactions/submissions.js";
import { buildPageUrl, createElement, replaceContent } from "../ui/dom.js";
import { createAlert, createNotice, createSecret } from "../ui/widgets.js";
import { Navigation } from "./navigation.js";
import { PageView } from "./page-view.js";
import { createTopBar } from "./top-bar.js";

const SESSION_INTERVAL_MS = 2_000;

/** @param {Schemas["Session"]} session @param {OpenApiDocument} openApi @param {string[] | undefined} allowedFunctions */
export function showConsole(session, openApi, allowedFunctions) {
  const suspension = createElement("div", { class: "page-notice" });
  const status = createElement("div", { role: "status" });
  const submissions = new Submissions(session);
  const operations = new Operations(openApi, session, allowedFunctions, submissions, {
    // A confirmation must not stand beside the failure of a later operation.
    handleFormOpen: () => status.replaceChildren(),
    handleCommit: (...description) => {
      showPage();
      navigation.updatePendingCount(true);
      status.append(createElement("p", { class: "confirmation" }, ...description));
    },
  });
  const navigation = new Navigation(operations);
  const view = new PageView();

  function showPage() {
    const pages = navigation.listPages();
    if (!location.hash) {
      history.replaceState(null, "", buildPageUrl(pages[0]?.name ?? ""));
    }
    const url = new URL(location.hash.slice(1), "https://console.invalid/");
    const name = url.pathname.slice(1);
    const page = pages.find((candidate) => candidate.name === name);
    const parameters = Object.fromEntries(url.searchParams);
    navigation.showLinks(name, parameters);
    status.replaceChildren();
    const position = page?.label && describePosition(parameters);
    if (position) {
      status.append(createElement("div", { class: "page-notice" }, createNotice(position)));
    }
    view.showPage(
      async (signal) =>
        page?.render({
          session,
          operations,
          signal,
          parameters,
          timeMs: page.label ? await fetchListTimeMs(parameters, signal) : Date.now(),
        }) ?? [createAlert("There is no such page.")],
      !page?.isStatic,
    );
  }

  document.body.replaceChildren(
    createElement(
      "div",
      { class: operations.hasSecrets() ? "layout has-secrets" : "layout" },
      navigation.element,
      createElement(
        "div",
        { class: "content" },
        createTopBar(session),
        suspension,
        createSubmissionList(submissions, session),
        status,
        view.notice,
        view.main,
        createReaderLegend(operations),
      ),
    ),
  );
  addEventListener("hashchange", showPage);
  navigation.element.addEventListener("click", ({ target }) => {
    if (target instanceof HTMLAnchorElement && target.hash === location.hash) {
      showPage();
    }
  });
  showPage();
  pollSession(session, view, () => {
    replaceContent(suspension, describeSuspension(session));
    navigation.updatePendingCount(false);
  });
}

/** @param {Operations} operations */
function createReaderLegend(operations) {
  return createElement(
    "footer",
    {},
    ...(operations.hasSecrets()
      ? [
          createSecret("Confidential"),
          ": only the parties can read such amounts. Every member can read all else.",
        ]
      : ["Every member can read all of this."]),
  );
}

/** @param {Schemas["Session"]} session */
function describeSuspension({ suspended, may_transact, organization }) {
  const consequence = may_transact
    ? "Its endorsements and approvals do not count, but it may transact."
    : "It cannot transact until the members reinstate it.";
  return suspended && createNotice(`${organization} is suspended. ${consequence}`);
}

/** Follows the ledger's height, and the end of the user's access. @param {Schemas["Session"]} session @param {PageView} view @param {() => void} handleUpdate */
async function pollSession(session, view, handleUpdate) {
  try {
    /** @type {Schemas["Session"]} */
    const current = await fetchJson("/v1/session");
    if (current.roles_known && !session.roles_known) {
      location.reload();
    }
    const { members, former_members, suspended, may_transact, height } = current;
    Object.assign(session, { members, former_members, suspended, may_transact, height });
    handleUpdate();
    view.updateState(
      current.height,
      current.connected ? undefined : `No peer of ${session.organization} is ready.`,
    );
  } catch (error) {
    if (isAccessDenied(error)) {
      location.reload();
    }
    view.updateState(undefined, "The gateway does not answer.");
  }
  setTimeout(() => pollSession(session, view, handleUpdate), SESSION_INTERVAL_MS);
}

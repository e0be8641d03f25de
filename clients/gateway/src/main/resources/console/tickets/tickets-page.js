import { fetchCommodities } from "../titles/commodities.js";
import { fetchSites } from "../titles/sites.js";
import { listMembers } from "../ui/fields.js";
import { createActions, createCard, createHeader, createPlaceholder } from "../ui/widgets.js";
import { TicketGrid } from "./ticket-grid.js";
import { TicketUpload } from "./ticket-upload.js";

/** @param {PageContext} context */
export async function renderTickets({ session, operations, signal }) {
  const header = createHeader(
    "Scale tickets",
    "What you type stays in this browser until it is issued.",
  );
  const [sites, commodities] = await Promise.all([
    fetchSites(session.organization, signal),
    fetchCommodities(operations, false),
  ]);
  if (sites.length === 0) {
    return [
      header,
      createCard(
        "",
        createPlaceholder("The warehouse has no sites."),
        createActions(operations.createAction("register_site")),
      ),
    ];
  }
  const fields = operations.listFields("issue_receipt");
  const columns = [
    { name: "serial" },
    { name: "site", options: sites.map(({ site }) => site) },
    { name: "owner", options: listMembers(session, "any"), className: "wide" },
    { name: "customer" },
    { name: "commodity", options: commodities, className: "wide" },
    { name: "grade", className: "narrow" },
    { name: "ticket" },
    { name: "gross", className: "number weight" },
    { name: "tare", className: "number weight" },
    { name: "moisture", className: "number narrow" },
  ];
  const grid = new TicketGrid(
    session,
    columns.filter(({ name }) => name in fields),
  );
  await grid.loadRows(signal);
  // The page is in the document only once this function has returned.
  setTimeout(() => grid.focusLastRow());
  return [
    header,
    createCard("", grid.element),
    createCard("Upload a file", new TicketUpload(session).element),
  ];
}

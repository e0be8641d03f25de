import { fetchJson } from "../api.js";
import { drawChart } from "../ui/chart.js";
import { createElement } from "../ui/dom.js";
import { formatNumber, truncateText } from "../ui/format.js";
import { startPolling } from "../ui/polling.js";
import { createTable } from "../ui/tables.js";
import {
  createBadge,
  createCard,
  createCode,
  createDetails,
  createHeader,
  createTile,
} from "../ui/widgets.js";

const METRICS_INTERVAL_MS = 1_000;
const NETWORK_INTERVAL_MS = 3_000;
const RECENT_SECOND_COUNT = 5;

/** @typedef {Schemas["Network"]["nodes"][number]} NetworkNode */

/** @param {PageContext} context */
export async function renderNetwork({ session, signal }) {
  const [health, load, nodes] = [createElement("div"), createElement("div"), createElement("div")];
  await Promise.all([
    startPolling(signal, NETWORK_INTERVAL_MS, health, async () => {
      /** @type {Schemas["Network"]} */
      const network = await fetchJson("/v1/network", {}, signal).catch((error) => {
        nodes.replaceChildren();
        throw error;
      });
      health.replaceChildren(describeHealth(network, session.organization));
      nodes.replaceChildren(describeNodes(network));
    }),
    startPolling(signal, METRICS_INTERVAL_MS, load, async () => {
      /** @type {{samples: Schemas["Sample"][]}} */
      const { samples } = await fetchJson("/v1/metrics", {}, signal);
      load.replaceChildren(describeLoad(samples));
    }),
  ]);
  return [createHeader("Network", "Live, as this gateway sees it."), health, load, nodes];
}

/** @param {Schemas["Network"]} network @param {string} organization */
function describeHealth({ nodes, ordering, orderer_quorum, halted_contracts }, organization) {
  const peers = nodes.filter((node) => node.role === "peer");
  const orderers = nodes.filter((node) => node.role === "orderer");
  const readyPeers = peers.filter((node) => node.state === "ready");
  const readyOrdererCount = orderers.filter((node) => node.state === "ready").length;
  const servingNodes = nodes.filter((node) => node.state === "ready" || node.warming_up);
  const servingPeers = servingNodes.filter((node) => node.role === "peer");
  const servingOrderers = servingNodes.filter((node) => node.role === "orderer");
  const offlineNames = [...new Set(peers.map((peer) => peer.organization))].filter(
    (name) => !servingPeers.some((peer) => peer.organization === name),
  );
  const hasDivergence = servingPeers.some((first) =>
    servingPeers.some(
      (second) => first.height === second.height && first.commit_hash !== second.commit_hash,
    ),
  );
  const heights = (servingPeers.length > 0 ? servingPeers : servingOrderers).map((node) =>
    Number(node.height),
  );
  const offlineNote = [
    offlineNames.length > 0 && `No peer of ${offlineNames.join(", ")} is ready.`,
    halted_contracts.length > 0 &&
      `Too few members can endorse transactions of ${halted_contracts.join(", ")}.`,
  ]
    .filter(Boolean)
    .join(" ");
  /** @type {[boolean, string, string, string][]} */
  const findings = [
    [hasDivergence, "Diverged", "Peers report different commit hashes. Run an audit.", "bad"],
    [servingOrderers.length < orderer_quorum, "Halted", "The orderers have no quorum.", "bad"],
    [servingPeers.length === 0, "Halted", "No peer is ready.", "bad"],
    [halted_contracts.includes("grain"), "Halted", offlineNote, "bad"],
    [
      offlineNames.includes(organization),
      "Unavailable",
      `No peer of ${organization} is ready, so you can neither read nor submit.`,
      "bad",
    ],
    [offlineNames.length > 0, "Degraded", offlineNote, "notice"],
    [servingNodes.length < nodes.length, "Degraded", "Some nodes are not ready.", "notice"],
    [
      nodes.some((node) => node.warming_up),
      "Warming up",
      "Some nodes serve, but are not ready yet.",
      "notice",
    ],
  ];
  const [, state, note, tone] = findings.find(([applies]) => applies) ?? [
    true,
    "Healthy",
    "Every node is ready.",
    "good",
  ];
  return createElement(
    "div",
    { class: "tiles" },
    createTile("State", state, note, tone),
    heights.length === 0
      ? createTile("Height", "Unknown", "No node is ready")
      : createTile(
          "Height",
          formatNumber(Math.max(...heights)),
          servingPeers.length > 0 ? "The last committed block" : "The last ordered block",
        ),
    createTile(
      "Orderers ready",
      `${readyOrdererCount} of ${orderers.length}`,
      `${ordering}, with a quorum of ${orderer_quorum}`,
    ),
    createTile("Peers ready", `${readyPeers.length} of ${peers.length}`, "Of all members"),
  );
}

/** @param {Schemas["Sample"][]} samples */
function describeLoad(samples) {
  const counts = samples
    .slice(-RECENT_SECOND_COUNT)
    .flatMap((sample) => sample.network_valid ?? []);
  const rate = counts.reduce((sum, count) => sum + count, 0) / counts.length;
  const latencyMs = samples.findLast((sample) => sample.p50_ms !== null)?.p50_ms;
  const createFigure = (/** @type {string} */ text) =>
    createElement("p", { class: "headline" }, text);
  return createElement(
    "div",
    { class: "columns" },
    createCard(
      "Throughput",
      createFigure(
        counts.length ? `${formatNumber(rate.toFixed(rate < 100 ? 1 : 0))} tx/s` : "Counting…",
      ),
      drawChart([
        { label: "Valid in the network", values: samples.map((sample) => sample.network_valid) },
        { label: "Committed here", values: samples.map((sample) => sample.committed) },
        { label: "Failed here", values: samples.map((sample) => sample.failed || null) },
      ]),
    ),
    createCard(
      "Commit latency at this gateway",
      createFigure(latencyMs ? `${formatNumber(latencyMs.toFixed(0))} ms` : "No recent commits"),
      drawChart([
        { label: "Median, ms", values: samples.map((sample) => sample.p50_ms) },
        { label: "99th percentile, ms", values: samples.map((sample) => sample.p99_ms) },
      ]),
    ),
  );
}

/** @param {Schemas["Network"]} network */
function describeNodes(network) {
  /** @type {import("../ui/tables.js").Column<NetworkNode>[]} */
  const columns = [
    ["Node", (node) => node.name],
    ["Role", (node) => node.role],
    ["Organization", (node) => node.organization],
    ["State", (node) => createBadge(node.warming_up ? "warming up" : node.state, "notice")],
    ["Release", (node) => node.release],
    ["Height", (node) => node.height && formatNumber(node.height), "number"],
    ["Commit hash", (node) => node.commit_hash && createCode(truncateText(node.commit_hash, 20))],
  ];
  return createCard(
    "Nodes",
    createTable(columns, network.nodes),
    createDetails([
      ["Genesis hash", createCode(network.genesis_hash)],
      ["Configuration", network.configuration_number],
      ["Rules version", describeRulesVersion(network)],
    ]),
  );
}

/** @param {Schemas["Network"]} network */
function describeRulesVersion({ nodes, rules_version }) {
  const upgraded = nodes.filter((node) => (node.max_rules_version ?? 0) > rules_version);
  return upgraded.length === 0
    ? String(rules_version)
    : `${rules_version}; ${upgraded.length} of ${nodes.length} nodes support a later one`;
}

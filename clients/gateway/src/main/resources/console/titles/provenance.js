import { sumDecimals } from "../ui/decimals.js";
import { buildPageUrl, createSvgElement } from "../ui/dom.js";
import { formatParty, formatWeight } from "../ui/format.js";
import { isInForce } from "./titles.js";

const MIN_NODE_WIDTH = 150;
const NODE_PADDING = 10;
const NODE_HEIGHT = 94;
const COLUMN_GAP = 34;
const ROW_STEP = NODE_HEIGHT + 16;
/** A drawing that would have to shrink further scrolls instead. */
const MIN_SCALE = 0.78;
const MAX_LISTED_LOAD_OUT_COUNT = 3;

/** @typedef {Schemas["ProvenanceRecord"]} ProvenanceRecord */
/** @typedef {{x: number, y: number}} Point */

/**
 * Draws the first record on the right, and every source to the left of what it went into.
 * @param {ProvenanceRecord[]} records
 */
export function drawProvenance(records) {
  const columns = assignColumns(records);
  const nodeWidth = measureNodeWidth(records);
  const columnStep = nodeWidth + COLUMN_GAP;
  const rowCount = Math.max(...columns.map((column) => column.length));
  /** @type {Map<string, Point>} */
  const positions = new Map();
  const nodes = columns.flatMap((column, depth) =>
    column.map((record, index) => {
      const position = {
        x: 2 + (columns.length - 1 - depth) * columnStep,
        y: 2 + (index + (rowCount - column.length) / 2) * ROW_STEP,
      };
      positions.set(record.id, position);
      return drawRecord(record, position, nodeWidth, depth === 0);
    }),
  );
  const edges = records.flatMap((record) =>
    record.sources.map((source) =>
      drawEdge(positions.get(source), positions.get(record.id), nodeWidth),
    ),
  );
  const width = (columns.length - 1) * columnStep + nodeWidth + 4;
  const height = (rowCount - 1) * ROW_STEP + NODE_HEIGHT + 4;
  const attributes = {
    class: "provenance",
    viewBox: `0 0 ${width} ${height}`,
    "aria-label": "Provenance",
  };
  const drawing = createSvgElement("svg", attributes, ...edges, ...nodes);
  drawing.style.maxWidth = `${width}px`;
  drawing.style.minWidth = `${width * MIN_SCALE}px`;
  return drawing;
}

/**
 * Groups the records by their longest distance from the first, so that no edge points backwards.
 * @param {ProvenanceRecord[]} records
 */
function assignColumns(records) {
  /** @type {Map<string, number>} */
  const depths = new Map();
  let level = records.slice(0, 1);
  for (let depth = 0; level.length > 0 && depth < records.length; depth++) {
    for (const record of level) {
      depths.set(record.id, depth);
    }
    const sourceIds = new Set(level.flatMap((record) => record.sources));
    level = records.filter((record) => sourceIds.has(record.id));
  }
  return Array.from({ length: Math.max(...depths.values()) + 1 }, (_, depth) =>
    records.filter((record) => depths.get(record.id) === depth),
  );
}

/** @param {Point | undefined} source @param {Point | undefined} target @param {number} nodeWidth */
function drawEdge(source, target, nodeWidth) {
  if (!source || !target) {
    return undefined;
  }
  const [startX, startY] = [source.x + nodeWidth, source.y + NODE_HEIGHT / 2];
  const [endX, endY] = [target.x - 2, target.y + NODE_HEIGHT / 2];
  const middleX = (startX + endX - 6) / 2;
  const curve = `M${startX},${startY} C${middleX},${startY} ${middleX},${endY} ${endX - 6},${endY}`;
  return createSvgElement("path", { class: "edge", d: `${curve} h6 m-5,-4 l5,4 l-5,4` });
}

/** @param {ProvenanceRecord[]} records */
function measureNodeWidth(records) {
  const canvas = document.createElement("canvas").getContext("2d");
  if (!canvas) {
    return MIN_NODE_WIDTH;
  }
  canvas.font = `600 12px ${getComputedStyle(document.body).fontFamily}`;
  const widths = records
    .flatMap(listLines)
    .map((line) => canvas.measureText(line).width + 2 * NODE_PADDING);
  return Math.ceil(Math.max(MIN_NODE_WIDTH, ...widths));
}

/** @param {ProvenanceRecord} record */
function listLines(record) {
  const { kind, warehouse, serial } = record;
  return [
    ...{
      receipt: [`Receipt · ${record.status}`, `${warehouse}/${serial}`],
      lot: [`Lot · ${record.site}`, `Ticket ${record.ticket}`],
      shipment: [`Shipment · ${record.status}`, `${record.shipper}/${record.shipment}`],
    }[kind],
    `${formatWeight(record.quantity, record.unit)} ${record.commodity}`,
    record.holder
      ? `${isInForce(record) ? "Holder" : "Last holder"}: ${formatParty(record.holder, record.customer)}`
      : `First owner: ${formatParty(record.owner ?? "none", record.customer)}`,
    ...listLoadOutLines(record),
  ];
}

/** @param {ProvenanceRecord} record */
function listLoadOutLines({ load_outs = [], unit }) {
  const weights = load_outs.map(({ quantity }) => quantity);
  const text =
    weights.length > MAX_LISTED_LOAD_OUT_COUNT
      ? formatWeight(sumDecimals(weights))
      : weights.map((weight) => formatWeight(weight)).join(" + ");
  return weights.length > 0 ? [`Loaded out: ${text} ${unit}`] : [];
}

/** @param {ProvenanceRecord} record @param {Point} position @param {number} nodeWidth @param {boolean} isSubject */
function drawRecord(record, { x, y }, nodeWidth, isSubject) {
  const { kind, warehouse, serial } = record;
  const lines = listLines(record);
  return createSvgElement(
    "a",
    {
      class: `node ${kind} ${isSubject ? "subject" : ""}`,
      href: kind === "receipt" && buildPageUrl("receipt", { warehouse, serial }),
    },
    createSvgElement("title", {}, lines.join("\n")),
    createSvgElement("rect", { x, y, width: nodeWidth, height: NODE_HEIGHT, rx: 8 }),
    ...lines.map((line, index) =>
      createSvgElement(
        "text",
        { x: x + NODE_PADDING, y: y + 18 + index * 16.5, class: `line-${index}` },
        line,
      ),
    ),
  );
}

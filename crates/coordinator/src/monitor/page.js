// Polls status.json and draws it. Every value from the cluster enters the page as a text node, never as markup.

const POLL_INTERVAL_MS = 1000;
const REQUEST_TIMEOUT_MS = 10000;
const CHART_SAMPLE_COUNT = 120;
const NODE_STATE_CLASSES = { up: "good", down: "bad", catching_up: "bad" };
const ROUND_STATE_CLASSES = { committed: "good", aborted: "bad" };

const throughputSamples = [];

function getElement(id) {
  return document.getElementById(id);
}

function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

function createBar(fraction, label = formatPercent(fraction)) {
  return createElement("div", { className: "bar" }, createElement("progress", { value: fraction }), label);
}

function createState(state, classes) {
  return createElement("span", { className: classes[state] ?? "" }, state.replace("_", " "));
}

function fillTable(id, headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  const header = rows.length ? createRow("th", headings) : createRow("th", ["None"]);
  getElement(id).replaceChildren(header, ...rows.map((cells) => createRow("td", cells)));
}

function formatPercent(fraction) {
  return `${Math.floor(fraction * 100)}%`;
}

function formatSize(bytes) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, bytes)) / 3));
  const value = bytes / 1000 ** exponent;
  return `${value.toFixed(exponent > 0 && value < 100 ? 1 : 0)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

function formatDuration(milliseconds) {
  const seconds = Math.max(0, milliseconds) / 1000;
  return seconds < 60 ? `${seconds.toFixed(1)} s` : `${Math.floor(seconds / 60)} min ${Math.floor(seconds % 60)} s`;
}

// Site IDs have 64 bits, which a JavaScript number would round.
function parseStatus(text) {
  return JSON.parse(text, (key, value, context) => (key === "site" ? (context?.source ?? value) : value));
}

function drawHealth(text, isGood) {
  Object.assign(getElement("health"), { textContent: text, className: `badge ${isGood ? "good" : "bad"}` });
}

function drawOverview(node, status) {
  drawHealth(status.healthy ? "Healthy" : status.leader ? "Degraded" : "No leader", status.healthy);
  const facts = [
    status.leader && `leader ${status.leader}`,
    status.latest_committed_round && `latest committed round ${status.latest_committed_round}`,
    status.under_replicated_slice_count && `${status.under_replicated_slice_count} slices lack a second copy`,
    `served by ${node}`,
  ];
  getElement("overview").textContent = facts.filter(Boolean).join(" · ");
  getElement("warnings").replaceChildren(...status.warnings.map((warning) => createElement("li", {}, warning)));
}

function drawSlices(slices) {
  const cells = slices.map(({ slice, owner, epoch, done_fraction }) => {
    const done = formatPercent(done_fraction);
    const cell = createElement("div", { title: `slice ${slice} on ${owner}, epoch ${epoch}: ${done}` });
    cell.style.setProperty("--done", done);
    return cell;
  });
  getElement("slices").style.setProperty("--side", slices.length > 256 ? "8px" : "20px");
  getElement("slices").replaceChildren(...cells);
}

function drawRound(round, nowMs) {
  getElement("round-details").hidden = !round;
  getElement("round-title").textContent = round ? `Round ${round.summary.round}` : "No round is running";
  getElement("round-summary").textContent = "";
  if (!round) return;
  const { state, opened_at_ms, offered_count, accepted_count, refused_count } = round.summary;
  getElement("round-summary").textContent =
    `${state} · started ${formatDuration(nowMs - opened_at_ms)} ago · ` +
    `${offered_count} offered, ${accepted_count} accepted, ${refused_count} refused`;
  getElement("round-progress").replaceChildren(createBar(round.done_fraction));
  drawSlices(round.slices);
  const passRows = round.passes.map((pass) => [
    `${pass.group_index}${pass.is_speculative ? " (speculative)" : ""}`,
    createBar(pass.done_fraction),
  ]);
  fillTable("passes", ["Pass", "Folded"], passRows);
  const stragglerRows = round.stragglers.map(({ site, lag_ms }) => [site, formatDuration(lag_ms)]);
  fillTable("stragglers", ["Site", "Delay caused"], stragglerRows);
}

function drawThroughput(nodes) {
  const reporting = nodes.filter((node) => node.resources && node.state !== "down");
  const rate = reporting.reduce((sum, node) => sum + node.resources.ingress_rate, 0);
  throughputSamples.push(rate);
  throughputSamples.splice(0, throughputSamples.length - CHART_SAMPLE_COUNT);
  const peak = Math.max(...throughputSamples);
  const sampleCount = throughputSamples.length;
  getElement("throughput").textContent =
    `${formatSize(rate)}/s now, at most ${formatSize(peak)}/s in the last ${sampleCount} s`;
  const lastX = Math.max(1, sampleCount - 1);
  const points = throughputSamples.map((sample, index) => `${index},${100 - (100 * sample) / (peak || 1)}`);
  getElement("chart").setAttribute("viewBox", `0 0 ${lastX} 100`);
  getElement("chart").firstElementChild.setAttribute("points", `0,100 ${points.join(" ")} ${lastX},100`);
}

function drawNodes(nodes) {
  const rows = nodes.map(({ name, failure_domain, state, role, slice_count, resources }) => {
    const cells = [name, failure_domain, createState(state, NODE_STATE_CLASSES), role === "aggregator" ? slice_count : ""];
    if (!resources || state === "down") return [...cells, "", "", ""];
    const { ingress_rate, memory_bytes, memory_limit_bytes, spool_bytes } = resources;
    const memoryLabel = `${formatSize(memory_bytes)} of ${formatSize(memory_limit_bytes)}`;
    const memoryBar = createBar(memory_bytes / (memory_limit_bytes || 1), memoryLabel);
    return [...cells, `${formatSize(ingress_rate)}/s`, memoryBar, formatSize(spool_bytes)];
  });
  fillTable("nodes", ["Name", "Failure domain", "State", "Slices", "Ingress", "Memory", "Spool"], rows);
}

function drawHistory(rounds) {
  const rows = rounds.map((round) => [
    `${round.round}${round.is_deleted ? " (deleted)" : round.is_pinned ? " (pinned)" : ""}`,
    createState(round.state, ROUND_STATE_CLASSES),
    round.ended_at_ms ? formatDuration(round.ended_at_ms - round.opened_at_ms) : "",
    round.accepted_count,
    round.refused_count,
  ]);
  fillTable("history", ["Round", "State", "Time", "Accepted", "Refused"], rows);
}

async function refreshPage() {
  const response = await fetch("status.json", { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const { node, now_ms, status, rounds } = parseStatus(await response.text());
  if (!status) return drawHealth("The leader does not answer: the figures are out of date", false);
  drawOverview(node, status);
  drawRound(status.live_round, now_ms);
  drawThroughput(status.nodes);
  drawNodes(status.nodes);
  drawHistory(rounds);
}

for (;;) {
  await refreshPage().catch((error) => {
    console.error(error);
    drawHealth("This coordinator does not answer: the figures are out of date", false);
  });
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}
